# A relay crash, a relay pause, an origin crash, and a relay crash without coordinator quorum.
duration: 22s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 4, archives: 3, relay_fanout: 1, relay_cores: 1}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
  phone: {rate_kbps: [100, 280], rtt_ms: [60, 160], queue_ms: 800}
matches:
  - {name: ranked, count: 2, bitrate_kbps: 300}
viewers:
  - {name: fast, count: 32, matches: ranked, link: broadband, join_spread: 1s, initial_relay: all}
  - {name: weak, count: 8, matches: ranked, link: phone, join_at: 1s, join_spread: 1s}
  - {name: stalled, count: 2, matches: ranked, link: broadband, join_at: 1s, behavior: stalled}
faults:
  - {at: 3s, action: kill, target: "relay:busiest", duration: 1s}
  - {at: 7s, action: pause, target: "relay:interior", duration: 3s}
  - {at: 12s, action: kill, target: "origin:busiest", duration: 1s}
  - {at: 15s, action: kill, target: "coordinator:1", duration: 4s}
  - {at: 15s, action: kill, target: "coordinator:2", duration: 4s}
  - {at: 16s, action: kill, target: "relay:busiest"}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.frames_received: {min: 16000}
  viewer_groups.weak.frames_received: {min: 100}
  match_groups.ranked.relay_count_peak: {min: 4}
  match_groups.ranked.saved_ratio: {min: 1}
