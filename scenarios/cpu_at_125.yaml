# The audience is 125% of the 5,000 viewers that two cores hold. Earlier viewers lose nothing. The surplus
# is told that the service is full, and takes the places of those who leave.
name: cpu_at_125
seed: 48
duration: 42s
warmup: 18s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 3, relay_cores: 1}
matches:
  - {name: ranked, count: 20, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: early, count: 1000, matches: ranked, link: broadband, join_at: 2s, join_spread: 5s}
  - {name: leaving, count: 2000, matches: ranked, link: broadband, join_at: 2s, join_spread: 5s, leave_at: 26s}
  - {name: crowd, count: 3250, matches: ranked, link: broadband, join_at: 9s, join_spread: 8s}
expect:
  viewer_groups.early.frames_missed: {max: 0}
  viewer_groups.early.freeze_max_ms: {max: 500}
  viewer_groups.crowd.answer_max_ms: {max: 2000}
  viewer_groups.crowd.refused_count: {max: 0}
