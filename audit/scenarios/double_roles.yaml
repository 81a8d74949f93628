# Nodes of different roles fail at once.
name: double_roles
seed: 9111
duration: 58s
warmup: 8s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 4, archives: 3, relay_cores: 1, relay_fanout: 2}
matches:
  - {name: game, count: 8, start_spread: 2s}
links:
  near: {rate_kbps: [10000, 40000], rtt_ms: [20, 50], queue_ms: 100}
  far: {rate_kbps: [10000, 40000], rtt_ms: [120, 300], queue_ms: 300}
viewers:
  - {name: near, count: 120, matches: game, link: near, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: far, count: 60, matches: game, link: far, join_at: 3s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 15s, action: kill, target: "origin:busiest", duration: 4s}
  - {at: 15s, action: pause, target: "relay:interior", duration: 4s}
  - {at: 27s, action: kill, target: "coordinator:0", duration: 8s}
  - {at: 27s, action: pause, target: "coordinator:1", duration: 8s}
  - {at: 29s, action: kill, target: "relay:busiest", duration: 3s}
  - {at: 43s, action: pause, target: "archive:0", duration: 6s}
  - {at: 43s, action: partition, target: "archive:1", duration: 6s}
  - {at: 45s, action: kill, target: "origin:busiest", duration: 3s}
  - {at: 55s, action: kill, target: "archive:2"}
expect:
  match_groups.game.saved_ratio: {min: 1}
