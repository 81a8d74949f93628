# Only the traffic to viewers is limited: by a shaper on one relay, and by a policer on another.
duration: 14s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 0, relay_cores: 1}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
matches:
  - {name: ranked, count: 1, bitrate_kbps: 500}
viewers:
  - {name: shaped, count: 20, matches: ranked, link: broadband, join_spread: 1s, initial_relay: 0}
  - {name: policed, count: 20, matches: ranked, link: broadband, join_spread: 1s, initial_relay: 1}
faults:
  - {at: 5s, action: saturate, target: "relay:0", peers: viewer, rate_kbps: 6000}
  - {at: 5s, action: saturate, target: "relay:1", peers: viewer, rate_kbps: 6000, queue_ms: 0, burst_kb: 200}
expect:
  viewer_groups.shaped.reconnect_count: {min: 8}
  viewer_groups.policed.reconnect_count: {min: 8}
  match_groups.ranked.target_bitrate_min_kbps: {min: 500}
