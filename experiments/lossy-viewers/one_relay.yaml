# One relay core with the viewers of lossy_audience and their standbys, to compare the CPU time of two builds.
name: one_relay
seed: 83
duration: 36s
warmup: 14s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 0, relay_cores: 1}
matches:
  - {name: ranked, count: 8, start_spread: 1s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
  wifi: {rate_kbps: [15000, 60000], rtt_ms: [20, 60], queue_ms: 60}
  phone:
    rtt_ms: [60, 160]
    queue_ms: 200
    schedule:
      - {duration: 6s, rate_kbps: [1500, 3500]}
      - {duration: 4s, rate_kbps: [600, 1400]}
      - {duration: 5s, rate_kbps: [900, 2400]}
viewers:
  - {name: wired, count: 190, matches: ranked, link: broadband, join_at: 1s, join_spread: 5s, kernel_link: true, standby_on_same_relay: true}
  - {name: wifi, count: 190, matches: ranked, link: wifi, join_at: 1s, join_spread: 5s, kernel_link: true, standby_on_same_relay: true, loss_percent: 0.2}
  - {name: weak, count: 190, matches: ranked, link: phone, join_at: 1s, join_spread: 5s, kernel_link: true, standby_on_same_relay: true, loss_percent: 1}
