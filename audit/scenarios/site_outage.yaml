# All nodes of one site crash, and later those of another are partitioned.
name: site_outage
seed: 9114
duration: 58s
warmup: 8s
tls: true
cluster: {coordinators: 3, origins: 3, relays: 6, archives: 3, relay_cores: 1, sites: 3}
matches:
  - {name: game, count: 8, start_spread: 2s}
links:
  near: {rate_kbps: [10000, 40000], rtt_ms: [20, 50], queue_ms: 100}
  far: {rate_kbps: [10000, 40000], rtt_ms: [120, 300], queue_ms: 300}
viewers:
  - {name: near, count: 120, matches: game, link: near, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: far, count: 60, matches: game, link: far, join_at: 3s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 16s, action: kill, target: "coordinator:0", duration: 8s}
  - {at: 16s, action: kill, target: "origin:0", duration: 8s}
  - {at: 16s, action: kill, target: "archive:0", duration: 8s}
  - {at: 16s, action: kill, target: "relay:0", duration: 8s}
  - {at: 16s, action: kill, target: "relay:3", duration: 8s}
  - {at: 41s, action: partition, target: "coordinator:1", duration: 8s}
  - {at: 41s, action: partition, target: "origin:1", duration: 8s}
  - {at: 41s, action: partition, target: "archive:1", duration: 8s}
  - {at: 41s, action: partition, target: "relay:1", duration: 8s}
  - {at: 41s, action: partition, target: "relay:4", duration: 8s}
expect:
  match_groups.game.saved_ratio: {min: 1}
  viewer_groups.near.freeze_max_ms: {max: 3000}
