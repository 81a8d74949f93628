# One match with 8,000 viewers on one relay, who all need each keyframe at the same instant.
name: single_match
seed: 33
duration: 24s
warmup: 12s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 3, relay_cores: 6}
matches:
  - {name: headline, count: 1}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 8000, matches: headline, link: broadband, join_at: 2s, join_spread: 8s}
expect:
  viewer_groups.fast.refused_count: {max: 0}
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.frame_age_p99_ms: {max: 100}
