# One origin carries 500 full-rate matches, each of them watched.
name: busy_origin
seed: 21
duration: 20s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 3, relay_cores: 3}
matches:
  - {name: ranked, count: 500, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 2000, matches: ranked, zipf_exponent: 0, link: broadband, join_at: 3s, join_spread: 3s}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.frame_age_p99_ms: {max: 100}
  match_groups.ranked.saved_ratio: {min: 1}
