# 3,800 viewers wait on one core for a scheduled match. Those that were admitted lose nothing at its start.
name: overfull_lobby
seed: 74
duration: 32s
warmup: 24s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 0, relay_cores: 1}
matches:
  - {name: final, count: 1, scheduled: true, start_at: 18s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: early, count: 800, matches: final, link: broadband, join_at: 1s, join_spread: 3s}
  - {name: crowd, count: 3000, matches: final, link: broadband, join_at: 4s, join_spread: 10s}
expect:
  viewer_groups.early.frames_missed: {max: 0}
  viewer_groups.crowd.frames_missed: {max: 0}
  viewer_groups.crowd.refused_count: {max: 2800}
