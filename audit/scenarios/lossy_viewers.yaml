# Viewers with packet loss, varying rates and outages get no late frame, and the fast ones keep 29 of 30.
name: lossy_viewers
seed: 9116
duration: 58s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 3, relay_cores: 1}
matches:
  - {name: game, count: 1}
links:
  cable: {rate_kbps: 40000, rtt_ms: 20, queue_ms: 50}
  near: {rate_kbps: [10000, 40000], rtt_ms: [20, 80], queue_ms: 150}
  far: {rate_kbps: [10000, 40000], rtt_ms: [120, 300], queue_ms: 300}
  weak: {rate_kbps: [700, 2200], rtt_ms: [60, 200], queue_ms: 500}
  outages:
    rtt_ms: [60, 200]
    queue_ms: 800
    schedule:
      - {duration: 7s, rate_kbps: [1500, 3000]}
      - {duration: 4s, rate_kbps: [500, 1200]}
      - {duration: 2500ms, rate_kbps: 0}
viewers:
  - {name: cable, count: 150, matches: game, link: cable, join_at: 1s, join_spread: 4s}
  - {name: near, count: 40, matches: game, link: near, join_at: 3s, join_spread: 4s, kernel_link: true, loss_percent: 1}
  - {name: far, count: 40, matches: game, link: far, join_at: 3s, join_spread: 4s, kernel_link: true, loss_percent: 1}
  - {name: weak, count: 50, matches: game, link: weak, join_at: 3s, join_spread: 4s, kernel_link: true, loss_percent: 2}
  - {name: outages, count: 50, matches: game, link: outages, join_at: 3s, join_spread: 4s, kernel_link: true, loss_percent: 1}
faults:
  - {at: 35s, action: kill, target: "relay:busiest", duration: 3s}
