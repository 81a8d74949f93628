# Every relay and origin restarts in turn, and a coordinator loses its disk.
duration: 26s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 3, archives: 3, relay_cores: 1}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
matches:
  - {name: ranked, count: 3, bitrate_kbps: 300}
  - {name: late, bitrate_kbps: 300, start_at: 22s}
viewers:
  - {name: fast, count: 30, matches: ranked, link: broadband, join_spread: 1s, initial_relay: all}
faults:
  - {at: 2s, action: wipe, target: "coordinator:0", duration: 500ms}
  - {at: 2s, action: restart, target: "relay:0"}
  - {at: 7s, action: restart, target: "relay:1"}
  - {at: 12s, action: restart, target: "relay:2"}
  - {at: 15s, action: restart, target: "origin:0"}
  - {at: 18s, action: kill, target: "coordinator:1"}
  - {at: 21s, action: restart, target: "origin:1"}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.reconnect_count: {min: 30}
  match_groups.ranked.saved_ratio: {min: 1}
  match_groups.late.saved_ratio: {min: 1}
