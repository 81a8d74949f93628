# Nearly every viewer is the first of its match on its relay, which must fetch the match.
name: cold_join
seed: 22
duration: 16s
warmup: 1s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 6, archives: 0, relay_cores: 1, relay_fanout: 2}
matches:
  - {name: ranked, count: 100, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 50, matches: ranked, zipf_exponent: 0, link: broadband, join_at: 3s, join_spread: 9s, initial_relay: all}
expect:
  viewer_groups.fast.first_frame_p99_ms: {max: 1000}
