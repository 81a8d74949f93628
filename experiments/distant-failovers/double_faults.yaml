# Distant viewers, some with packet loss, through one pause and then two at once. See journal/bugs/bp3-two-relays-at-once.md.
name: distant_double_faults
seed: 5
duration: 44s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 4, archives: 0, relay_cores: 1}
matches:
  - {name: ranked, count: 2, start_spread: 1s}
  - {name: still, count: 1, still_until: 13700ms}
links:
  far: {rate_kbps: [4000, 20000], rtt_ms: [120, 300], queue_ms: 500}
  lossy_far: {rate_kbps: [10000, 30000], rtt_ms: [160, 220], queue_ms: 300}
  lossy_overseas: {rate_kbps: [10000, 30000], rtt_ms: [250, 300], queue_ms: 300}
  overseas: {rate_kbps: [3800, 8000], rtt_ms: [250, 300], queue_ms: 700}
viewers:
  - {name: far, count: 60, matches: ranked, link: far, join_at: 2s, join_spread: 3s, kernel_link: true}
  - {name: lossy_far, count: 40, matches: ranked, link: lossy_far, join_at: 2s, join_spread: 3s, kernel_link: true, loss_percent: 1}
  - {name: lossy_overseas, count: 40, matches: ranked, link: lossy_overseas, join_at: 2s, join_spread: 3s, kernel_link: true, loss_percent: 1}
  - {name: still, count: 20, matches: still, link: overseas, join_at: 2s, join_spread: 3s, initial_relay: 0, kernel_link: true}
faults:
  - {at: 14200ms, action: pause, target: "relay:0", duration: 4s}
  - {at: 34s, action: pause, target: "relay:1", duration: 5s}
  - {at: 34s, action: pause, target: "relay:2", duration: 5s}
