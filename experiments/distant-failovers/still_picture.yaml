# A relay pauses 0.5 s after the end of a still picture. See journal/bugs/bp59-failover-after-still-picture.md.
duration: 20s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 0, relay_cores: 1}
matches:
  - {name: final, still_until: 12s}
links:
  distant: {rate_kbps: [3800, 8000], rtt_ms: [250, 300], queue_ms: 700}
  far: {rate_kbps: [3800, 8000], rtt_ms: [120, 220], queue_ms: 500}
  near: {rate_kbps: [3800, 8000], rtt_ms: [20, 100], queue_ms: 200}
viewers:
  - {name: fast, count: 24, matches: final, link: distant, join_at: 2s, join_spread: 3s, initial_relay: 0, kernel_link: true}
  - {name: far, count: 24, matches: final, link: far, join_at: 2s, join_spread: 3s, initial_relay: 0, kernel_link: true}
  - {name: near, count: 24, matches: final, link: near, join_at: 2s, join_spread: 3s, initial_relay: 0, kernel_link: true}
faults:
  - {at: 12500ms, action: pause, target: "relay:0", duration: 5s}
