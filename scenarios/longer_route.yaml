# The route between a relay and the other nodes becomes 70 ms longer. That is no congestion, so viewers of further matches join at once.
name: longer_route
seed: 73
duration: 25s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 1, archives: 0, relay_cores: 1}
matches:
  - {name: ranked, count: 12, bitrate_kbps: 500, start_spread: 1s}
  - {name: later, count: 30, bitrate_kbps: 500, start_spread: 1s}
links:
  broadband: {rate_kbps: 50000, rtt_ms: 20, queue_ms: 50}
viewers:
  - {name: early, count: 60, matches: ranked, zipf_exponent: 0, link: broadband, join_at: 2s, join_spread: 1s}
  - {name: late, count: 30, matches: later, zipf_exponent: 0, link: broadband, join_at: 12s, join_spread: 2s}
faults:
  - {at: 7s, action: delay, target: "relay:0", rtt_ms: 70}
expect:
  viewer_groups.early.frames_missed: {max: 0}
  viewer_groups.late.frames_missed: {max: 0}
  viewer_groups.late.first_frame_max_ms: {max: 2000}
