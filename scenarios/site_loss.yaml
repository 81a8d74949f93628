# All nodes of one site are killed, and later those of another paused. Their viewers have video again within 3 s.
name: site_loss
seed: 25
duration: 100s
warmup: 20s
tls: true
cluster: {coordinators: 3, origins: 3, relays: 9, archives: 6, relay_cores: 2, sites: 3}
matches:
  - {name: headline, count: 1}
  - {name: ranked, count: 11, start_spread: 3s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: headline_fast, count: 180, matches: headline, link: broadband, join_at: 4s, join_spread: 10s}
  - {name: ranked_fast, count: 180, matches: ranked, link: broadband, join_at: 4s, join_spread: 10s}
faults:
  - {at: 25s, action: kill, target: "coordinator:1", duration: 15s}
  - {at: 25s, action: kill, target: "origin:1", duration: 15s}
  - {at: 25s, action: kill, target: "archive:1", duration: 15s}
  - {at: 25s, action: kill, target: "archive:4", duration: 15s}
  - {at: 25s, action: kill, target: "relay:1", duration: 15s}
  - {at: 25s, action: kill, target: "relay:4", duration: 15s}
  - {at: 25s, action: kill, target: "relay:7", duration: 15s}
  - {at: 65s, action: pause, target: "coordinator:2", duration: 15s}
  - {at: 65s, action: pause, target: "origin:2", duration: 15s}
  - {at: 65s, action: pause, target: "archive:2", duration: 15s}
  - {at: 65s, action: pause, target: "archive:5", duration: 15s}
  - {at: 65s, action: pause, target: "relay:2", duration: 15s}
  - {at: 65s, action: pause, target: "relay:5", duration: 15s}
  - {at: 65s, action: pause, target: "relay:8", duration: 15s}
expect:
  viewer_groups.headline_fast.freeze_max_ms: {max: 3000}
  viewer_groups.ranked_fast.freeze_max_ms: {max: 3000}
  match_groups.headline.site_entry_count_peak: {max: 2}
  match_groups.ranked.site_entry_count_peak: {max: 2}
  match_groups.headline.saved_ratio: {min: 1}
  match_groups.ranked.saved_ratio: {min: 1}
