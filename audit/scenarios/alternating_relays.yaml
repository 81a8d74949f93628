# Two relays fail in turn, so each failover needs the relay that failed before.
name: alternating_relays
seed: 9112
duration: 58s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 2, archives: 3, relay_cores: 2}
matches:
  - {name: game, count: 8, start_spread: 2s}
links:
  near: {rate_kbps: [10000, 40000], rtt_ms: [20, 50], queue_ms: 100}
  far: {rate_kbps: [10000, 40000], rtt_ms: [120, 300], queue_ms: 300}
viewers:
  - {name: near, count: 120, matches: game, link: near, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: far, count: 60, matches: game, link: far, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: joiners, count: 40, matches: game, link: near, join_at: 14s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 12s, action: kill, target: "relay:0", duration: 8s}
  - {at: 32s, action: partition, target: "relay:1", duration: 6s}
  - {at: 48s, action: pause, target: "relay:0", duration: 5s}
expect:
  match_groups.game.saved_ratio: {min: 1}
