# The audience needs 125% of two uplinks that are not configured. Earlier viewers lose nothing. The surplus
# is told that the service is full, and takes the places of those who leave.
name: uplinks_at_125
seed: 47
duration: 36s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 2, archives: 3, relay_cores: 1}
matches:
  - {name: final, count: 1}
links:
  broadband: {rate_kbps: 50000, rtt_ms: 20, queue_ms: 50}
  narrow: {rate_kbps: 4500, rtt_ms: 30, queue_ms: 100}
viewers:
  - {name: early, count: 30, matches: final, link: broadband, join_at: 3s, join_spread: 3s}
  - {name: leaving, count: 160, matches: final, link: broadband, join_at: 3s, join_spread: 3s, leave_at: 22s}
  - {name: early_narrow, count: 30, matches: final, link: narrow, join_at: 3s, join_spread: 3s}
  - {name: crowd, count: 180, matches: final, link: broadband, join_at: 10s, join_spread: 5s}
faults:
  - {at: 1s, action: saturate, target: "relay:0", rate_kbps: 400000}
  - {at: 1s, action: saturate, target: "relay:1", rate_kbps: 400000}
expect:
  viewer_groups.early.frames_missed: {max: 0}
  viewer_groups.early_narrow.frames_missed: {max: 0}
  viewer_groups.crowd.answer_max_ms: {max: 2000}
  viewer_groups.crowd.refused_count: {max: 0}
  match_groups.final.target_bitrate_min_kbps: {min: 2500}
