# Weak viewers on constant links get no late frame during or after relay faults.
name: weak_failover
seed: 9106
duration: 58s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 3, archives: 3, relay_cores: 1}
matches:
  - {name: game, count: 1}
links:
  cable: {rate_kbps: 40000, rtt_ms: 20, queue_ms: 50}
  short: {rate_kbps: [900, 2800], rtt_ms: [100, 300], queue_ms: [40, 120]}
  deep: {rate_kbps: [600, 2400], rtt_ms: [30, 200], queue_ms: [800, 3000]}
  slow: {rate_kbps: [400, 900], rtt_ms: [20, 120], queue_ms: 200}
viewers:
  - {name: cable, count: 300, matches: game, link: cable, join_at: 1s, join_spread: 4s}
  - {name: short, count: 60, matches: game, link: short, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: deep, count: 60, matches: game, link: deep, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: slow, count: 60, matches: game, link: slow, join_at: 3s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 18s, action: kill, target: "relay:busiest", duration: 3s}
  - {at: 30500ms, action: pause, target: "relay:busiest", duration: 4s}
  - {at: 43s, action: partition, target: "relay:busiest", duration: 6s}
