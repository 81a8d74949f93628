# Two of five relays fail at once, three times.
name: double_relays
seed: 9110
duration: 58s
warmup: 8s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 5, archives: 3, relay_cores: 1, relay_fanout: 2}
matches:
  - {name: game, count: 8, start_spread: 2s}
links:
  near: {rate_kbps: [10000, 40000], rtt_ms: [20, 50], queue_ms: 100}
  far: {rate_kbps: [10000, 40000], rtt_ms: [120, 300], queue_ms: 300}
viewers:
  - {name: near, count: 120, matches: game, link: near, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: far, count: 60, matches: game, link: far, join_at: 3s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 16s, action: kill, target: "relay:0", duration: 4s}
  - {at: 16s, action: kill, target: "relay:3", duration: 4s}
  - {at: 31s, action: pause, target: "relay:1", duration: 5s}
  - {at: 31400ms, action: kill, target: "relay:4", duration: 4s}
  - {at: 46s, action: partition, target: "relay:2", duration: 5s}
  - {at: 46s, action: pause, target: "relay:0", duration: 5s}
expect:
  match_groups.game.saved_ratio: {min: 1}
