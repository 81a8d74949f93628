# A relay's public link carries 10 viewers, and its private network is not limited. The first viewers lose
# nothing, the surplus is refused, and the match keeps its bitrate.
name: public_shaper
seed: 71
duration: 45s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 1, archives: 0, relay_cores: 1}
matches:
  - {name: final, count: 1}
links:
  broadband: {rate_kbps: 50000, rtt_ms: 20, queue_ms: 50}
viewers:
  - {name: early, count: 6, matches: final, link: broadband, join_at: 2s, join_spread: 2s}
  - {name: crowd, count: 18, matches: final, link: broadband, join_at: 8s, join_spread: 10s}
faults:
  - {at: 1s, action: saturate, target: "relay:0", peers: viewer, rate_kbps: 30000}
expect:
  viewer_groups.early.frames_missed: {max: 0}
  viewer_groups.crowd.frames_missed: {max: 0}
  viewer_groups.crowd.refused_count: {min: 13, max: 16}
  match_groups.final.target_bitrate_min_kbps: {min: 2500}
