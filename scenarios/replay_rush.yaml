# 1,500 replay viewers of an 8 Mbit/s match demand far more than one core leaves. Live viewers do not notice them.
name: replay_rush
seed: 75
duration: 40s
warmup: 20s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 3, relay_cores: 1}
matches:
  - {name: ranked, count: 10, start_spread: 2s}
  - {name: final, count: 1, bitrate_kbps: 8000, duration: 18s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: early, count: 700, matches: ranked, link: broadband, join_at: 2s, join_spread: 6s}
  - {name: late, count: 300, matches: ranked, link: broadband, join_at: 27s, join_spread: 6s}
replay_viewers:
  - {name: replay, count: 1500, matches: final, join_at: 20s, join_spread: 3s, mean_seek_interval: 20s}
expect:
  replay_groups.replay.viewer_count: {min: 20}
  viewer_groups.early.frames_missed: {max: 0}
  viewer_groups.early.frame_age_p99_ms: {max: 100}
  viewer_groups.late.frames_missed: {max: 0}
  viewer_groups.late.refused_count: {max: 0}
