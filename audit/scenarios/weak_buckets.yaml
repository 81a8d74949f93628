# Weak viewers behind token buckets get no late frame, and do not affect fast viewers.
name: weak_buckets
seed: 9105
duration: 55s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 3, relay_cores: 2}
matches:
  - {name: game, count: 1}
links:
  cable: {rate_kbps: 40000, rtt_ms: 20, queue_ms: 50}
  policer: {rate_kbps: [600, 2400], rtt_ms: [20, 200], queue_ms: [25, 80], burst_kb: 24}
  shaper: {rate_kbps: [600, 2400], rtt_ms: [20, 200], queue_ms: [150, 600], burst_kb: 96}
  deep: {rate_kbps: [600, 2400], rtt_ms: [20, 200], queue_ms: [800, 2500], burst_kb: 256}
viewers:
  - {name: cable, count: 300, matches: game, link: cable, join_at: 1s, join_spread: 4s}
  - {name: policer, count: 70, matches: game, link: policer, join_at: 3s, join_spread: 4s,
     mean_session: 20s, kernel_link: true}
  - {name: shaper, count: 70, matches: game, link: shaper, join_at: 3s, join_spread: 4s,
     mean_session: 20s, kernel_link: true}
  - {name: deep, count: 70, matches: game, link: deep, join_at: 3s, join_spread: 4s,
     mean_session: 20s, kernel_link: true}
