# One relay can send only a third of what its viewers need, for good. Later viewers are placed elsewhere.
name: saturated_relay_joins
seed: 18
duration: 42s
warmup: 8s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 6, archives: 3, relay_cores: 1}
matches:
  - {name: ranked, count: 6, bitrate_kbps: 1000, start_spread: 1s}
links:
  broadband: {rate_kbps: [20000, 60000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 600, matches: ranked, link: broadband, join_at: 1s, join_spread: 3s, initial_relay: all}
  - {name: joining, count: 600, matches: ranked, link: broadband, join_at: 8s, join_spread: 30s}
faults:
  - {at: 10s, action: saturate, target: "relay:0", rate_kbps: 40000}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  match_groups.ranked.target_bitrate_min_kbps: {min: 1000}
