# A short version of fast_viewers for tests.
duration: 6s
warmup: 2s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 3, relay_cores: 1}
matches:
  - {name: ranked, count: 2}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50]}
viewers:
  - {name: fast, count: 10, matches: ranked, link: broadband, join_at: 500ms, standby_on_same_relay: true, kernel_link: true}
