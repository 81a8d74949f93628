# 8,000 viewers wait on relays for a scheduled match, and all have video within 3 s of its first frame.
name: scheduled_8000
seed: 17
duration: 35s
warmup: 28s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 4, archives: 3, relay_cores: 2}
matches:
  - {name: final, count: 1, scheduled: true, start_at: 25s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: crowd, count: 8000, matches: final, link: broadband, join_at: 1s, join_spread: 12s}
expect:
  viewer_groups.crowd.first_frame_max_ms: {max: 3000}
  viewer_groups.crowd.refused_count: {max: 0}
  viewer_groups.crowd.reconnect_count: {max: 0}
  viewer_groups.crowd.frames_missed: {max: 0}
