# Fast viewers behind token buckets keep 29 of 30 frames, also through a relay's crash.
name: fast_buckets
seed: 9104
duration: 50s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 3, relay_cores: 1}
matches:
  - {name: game, count: 4, start_spread: 2s}
links:
  policer: {rate_kbps: [5000, 12000], rtt_ms: [20, 120], queue_ms: [20, 50], burst_kb: 48}
  shaper: {rate_kbps: [5000, 12000], rtt_ms: [20, 120], queue_ms: [150, 400], burst_kb: 200}
  far_shaper: {rate_kbps: [5000, 12000], rtt_ms: [120, 300], queue_ms: [300, 500], burst_kb: 96}
viewers:
  - {name: policer, count: 60, matches: game, link: policer, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: shaper, count: 60, matches: game, link: shaper, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: far_shaper, count: 60, matches: game, link: far_shaper, join_at: 3s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 30s, action: kill, target: "relay:busiest", duration: 3s}
