# Weak viewers on real TCP behind token buckets, which pass a burst at any speed. Sessions are short, because a
# new connection cannot tell a burst from a fast link. The fast majority holds the bitrate.
name: token_buckets
seed: 71
duration: 70s
warmup: 12s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 3, relay_cores: 3}
matches:
  - {name: headline, count: 1}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
  policer: {rate_kbps: [700, 2200], rtt_ms: [20, 160], queue_ms: [30, 100], burst_kb: 32}
  shaper: {rate_kbps: [700, 2200], rtt_ms: [20, 160], queue_ms: [100, 400], burst_kb: 64}
  deep_shaper: {rate_kbps: [700, 2200], rtt_ms: [20, 160], queue_ms: [500, 2000], burst_kb: 128}
viewers:
  - {name: fast, count: 600, matches: headline, link: broadband, join_at: 1s, join_spread: 3s}
  - {name: policer, count: 120, matches: headline, link: policer, join_at: 4s, join_spread: 4s, mean_session: 15s, kernel_link: true}
  - {name: shaper, count: 120, matches: headline, link: shaper, join_at: 4s, join_spread: 4s, mean_session: 15s, kernel_link: true}
  - {name: deep_shaper, count: 120, matches: headline, link: deep_shaper, join_at: 4s, join_spread: 4s, mean_session: 15s, kernel_link: true}
expect:
  viewer_groups.policer.frame_efficiency: {min: 0.68}
  viewer_groups.shaper.frame_efficiency: {min: 0.68}
  viewer_groups.deep_shaper.frame_efficiency: {min: 0.67}
