# resume_8000.yaml with the crash 15 s after the last join, when every viewer has a standby connection.
name: resume_8000_settled
seed: 12
duration: 35s
warmup: 14s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 4, archives: 3, relay_cores: 6}
matches:
  - {name: headline, count: 1}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: crowd, count: 8000, matches: headline, link: broadband, join_at: 1s, join_spread: 10s, initial_relay: 0}
faults:
  - {at: 26s, action: kill, target: "relay:0"}
expect:
  viewer_groups.crowd.frames_missed: {max: 0}
  viewer_groups.crowd.freeze_max_ms: {max: 400}
  viewer_groups.crowd.refused_count: {max: 0}
  nodes.relay:0.viewer_count_peak: {min: 8000}
  match_groups.headline.extra_keyframes_after_warmup: {max: 0}
