# Run by three hosts, with a fault on a host that has neither the viewers' records nor the relay tree.
duration: 9s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 3, relay_cores: 1}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
matches:
  - {name: ranked, count: 4, bitrate_kbps: 300}
viewers:
  - {name: fast, count: 21, matches: ranked, link: broadband, join_spread: 1s, initial_relay: all}
faults:
  - {at: 4s, action: kill, target: "relay:0"}
expect:
  viewer_groups.fast.viewer_count: {min: 21, max: 21}
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.reconnect_count: {min: 10}
  match_groups.ranked.saved_ratio: {min: 1}
  match_groups.ranked.frames_replayed: {min: 800}
  nodes.relay:1.viewer_count_peak: {min: 21}
