# One relay at a time gets a congested input, a delay or a saturated output. The others have capacity.
name: slow_relays
seed: 9108
duration: 58s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 4, archives: 3, relay_cores: 1, relay_fanout: 1}
matches:
  - {name: game, count: 8, start_spread: 2s}
links:
  near: {rate_kbps: [10000, 40000], rtt_ms: [20, 50], queue_ms: 100}
  far: {rate_kbps: [10000, 40000], rtt_ms: [120, 300], queue_ms: 300}
viewers:
  - {name: near, count: 120, matches: game, link: near, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: far, count: 60, matches: game, link: far, join_at: 3s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 14s, action: throttle, target: "relay:interior", rate_kbps: 5000, duration: 8s}
  - {at: 28s, action: delay, target: "relay:interior", rtt_ms: 500, duration: 8s}
  - {at: 43s, action: saturate, target: "relay:busiest", rate_kbps: 70000, duration: 8s}
expect:
  match_groups.game.saved_ratio: {min: 1}
