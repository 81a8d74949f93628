# A relay can send only half of what its viewers need.
duration: 14s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 0, relay_cores: 1}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
matches:
  - {name: ranked, count: 1, bitrate_kbps: 500}
viewers:
  - {name: fast, count: 32, matches: ranked, link: broadband, join_spread: 1s, initial_relay: 0}
faults:
  - {at: 5s, action: saturate, target: "relay:0", rate_kbps: 8000}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.reconnect_count: {min: 16}
  match_groups.ranked.target_bitrate_min_kbps: {min: 500}
