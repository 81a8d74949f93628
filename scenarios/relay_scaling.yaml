# Three relays become six, and then the first three stop together. The early viewers' tickets name only those.
name: relay_scaling
seed: 29
duration: 45s
warmup: 8s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 6, archives: 3, relay_cores: 1}
matches:
  - {name: headline, count: 1}
  - {name: ranked, count: 10, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
  distant: {rate_kbps: 20000, rtt_ms: [100, 250], queue_ms: 100}
viewers:
  - {name: early, count: 600, matches: headline, link: broadband, join_at: 3s, join_spread: 5s}
  - {name: early_distant, count: 200, matches: headline, link: distant, join_at: 3s, join_spread: 5s}
  - {name: early_ranked, count: 400, matches: ranked, link: broadband, join_at: 3s, join_spread: 5s}
  - {name: late, count: 800, matches: ranked, link: broadband, join_at: 15s, join_spread: 5s}
faults:
  - {at: 0s, action: restart, target: "relay:3", duration: 11s}
  - {at: 0s, action: restart, target: "relay:4", duration: 11s}
  - {at: 0s, action: restart, target: "relay:5", duration: 11s}
  - {at: 24s, action: restart, target: "relay:0", duration: 20s}
  - {at: 24s, action: restart, target: "relay:1", duration: 20s}
  - {at: 24s, action: restart, target: "relay:2", duration: 20s}
  # The moved viewers must have their standbys back by now.
  - {at: 38s, action: kill, target: "relay:busiest", duration: 6s}
expect:
  viewer_groups.early.frames_missed: {max: 0}
  viewer_groups.early_distant.frames_missed: {max: 0}
  viewer_groups.early_ranked.frames_missed: {max: 0}
  viewer_groups.late.frames_missed: {max: 0}
  viewer_groups.late.refused_count: {max: 0}
