# Partitions of a relay and an origin, and a relay link throttled far below the base layer.
duration: 20s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 4, archives: 3, relay_fanout: 1, relay_cores: 1}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
matches:
  - {name: ranked, count: 2, bitrate_kbps: 500}
viewers:
  - {name: fast, count: 32, matches: ranked, link: broadband, join_spread: 1s, initial_relay: all}
faults:
  - {at: 3s, action: partition, target: "relay:interior", duration: 3s}
  - {at: 8s, action: throttle, target: "relay:busiest", rate_kbps: 100, duration: 4s}
  - {at: 14s, action: partition, target: "origin:busiest", peers: relay, duration: 3s}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.frames_received: {min: 15000}
  match_groups.ranked.target_bitrate_min_kbps: {min: 500}
  match_groups.ranked.saved_ratio: {min: 1}
