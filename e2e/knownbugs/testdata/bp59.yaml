# Distant viewers join during a still picture, and their relay pauses 0.5 s after the motion has begun.
duration: 20s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 0, relay_cores: 1}
matches:
  - {name: final, still_until: 12s}
links:
  distant: {rate_kbps: [3800, 8000], rtt_ms: [250, 300], queue_ms: 700}
viewers:
  - {name: fast, count: 8, matches: final, link: distant, join_at: 2s, join_spread: 1s, initial_relay: 0, kernel_link: true}
faults:
  - {at: 12500ms, action: pause, target: "relay:0", duration: 5s}
