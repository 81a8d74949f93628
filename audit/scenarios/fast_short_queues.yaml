# Fast viewers that join through queues of 20 to 60 ms keep 29 of 30 frames. No node fails.
name: fast_short_queues
seed: 9103
duration: 50s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 3, relay_cores: 2}
matches:
  - {name: game, count: 4, start_spread: 2s}
links:
  near: {rate_kbps: [6000, 30000], rtt_ms: [20, 80], queue_ms: [20, 60]}
  far: {rate_kbps: [6000, 30000], rtt_ms: [80, 200], queue_ms: [20, 60]}
  overseas: {rate_kbps: [6000, 30000], rtt_ms: [200, 300], queue_ms: [20, 60]}
viewers:
  - {name: near, count: 70, matches: game, link: near, join_at: 3s, join_spread: 4s,
     mean_session: 20s, kernel_link: true}
  - {name: far, count: 70, matches: game, link: far, join_at: 3s, join_spread: 4s,
     mean_session: 20s, kernel_link: true}
  - {name: overseas, count: 70, matches: game, link: overseas, join_at: 3s, join_spread: 4s,
     mean_session: 20s, kernel_link: true}
