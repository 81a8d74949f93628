# About 150% of what two cores hold. The surplus is refused, and admitted viewers lose nothing.
name: overload
seed: 31
duration: 30s
warmup: 16s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 3, relay_cores: 2}
matches:
  - {name: ranked, count: 20, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: early, count: 3000, matches: ranked, link: broadband, join_at: 2s, join_spread: 4s}
  - {name: surplus, count: 4800, matches: ranked, link: broadband, join_at: 7s, join_spread: 7s}
expect:
  viewer_groups.early.refused_count: {max: 0}
  viewer_groups.early.frames_missed: {max: 0}
  viewer_groups.early.freeze_max_ms: {max: 500}
  viewer_groups.surplus.refused_count: {min: 1}
