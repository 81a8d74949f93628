# An archive node and the origins become slow, and an archive node then loses its disk.
name: slow_storage
seed: 9109
duration: 58s
warmup: 8s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 3, archives: 4, relay_cores: 1}
matches:
  - {name: game, count: 8, start_spread: 2s}
links:
  near: {rate_kbps: [10000, 40000], rtt_ms: [20, 50], queue_ms: 100}
  far: {rate_kbps: [10000, 40000], rtt_ms: [120, 300], queue_ms: 300}
viewers:
  - {name: near, count: 120, matches: game, link: near, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: far, count: 60, matches: game, link: far, join_at: 3s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 12s, action: throttle, target: "archive:1", rate_kbps: 3000, duration: 30s}
  - {at: 16s, action: delay, target: "origin:busiest", rtt_ms: 400, duration: 8s}
  - {at: 31s, action: saturate, target: "origin:busiest", rate_kbps: 25000, duration: 10s}
  - {at: 48s, action: wipe, target: "archive:2", duration: 3s}
expect:
  match_groups.game.saved_ratio: {min: 1}
