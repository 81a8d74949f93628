# One slow or paused archive node changes neither frame age nor save latency.
name: archive_pause
seed: 15
duration: 45s
warmup: 5s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 3, archives: 3, relay_cores: 2}
matches:
  - {name: ranked, count: 50, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 1000, matches: ranked, link: broadband, join_at: 2s, join_spread: 3s}
faults:
  - {at: 7s, action: pause, target: "archive:0", duration: 12s}
  - {at: 28s, action: throttle, target: "archive:1", rate_kbps: 20000, duration: 12s}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.frame_age_p99_ms: {max: 100}
  match_groups.ranked.saved_ratio: {min: 1}
  match_groups.ranked.save_latency_p99_ms: {max: 100}
