# With two archive nodes down, live viewers notice nothing and nothing is acknowledged
# (saved_without_quorum counts any acknowledgement).
name: archive_quorum_loss
seed: 16
duration: 35s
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
  - {at: 9s, action: kill, target: "archive:1", duration: 10s}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.frame_age_p99_ms: {max: 100}
  match_groups.ranked.saved_ratio: {min: 1}
  viewer_groups.fast.freeze_max_ms: {max: 300}
