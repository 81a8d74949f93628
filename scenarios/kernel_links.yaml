# Checks the simulated link: the same viewers on it and on kernel links.
name: kernel_links
seed: 12
duration: 50s
warmup: 12s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 3, relay_cores: 2}
matches:
  - {name: headline, count: 1}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
  distant: {rate_kbps: [5000, 12000], rtt_ms: [150, 350], queue_ms: 200}
  above_base: {rate_kbps: [1800, 2300], rtt_ms: [60, 160], queue_ms: 500}
  below_base: {rate_kbps: [700, 1400], rtt_ms: [60, 160], queue_ms: 1000}
  varying:
    rtt_ms: [60, 160]
    queue_ms: 1000
    schedule:
      - {duration: 3s, rate_kbps: [2500, 4000]}
      - {duration: 2s, rate_kbps: [500, 1000]}
      - {duration: 4s, rate_kbps: [1200, 2200]}
      - {duration: 1s, rate_kbps: [300, 600]}
  outages:
    rtt_ms: [60, 160]
    queue_ms: 800
    schedule:
      - {duration: 6s, rate_kbps: [1500, 3500]}
      - {duration: 4s, rate_kbps: [600, 1400]}
      - {duration: 2500ms, rate_kbps: 0}
      - {duration: 5s, rate_kbps: [900, 2400]}
viewers:
  # The fast majority holds the bitrate.
  - {name: fast, count: 700, matches: headline, link: broadband, join_at: 3s, join_spread: 2s}
  - {name: above_base, count: 75, matches: headline, link: above_base, join_at: 4s, join_spread: 4s}
  - {name: above_base_kernel, count: 75, matches: headline, link: above_base, join_at: 4s, join_spread: 4s, kernel_link: true}
  - {name: below_base, count: 75, matches: headline, link: below_base, join_at: 4s, join_spread: 4s}
  - {name: below_base_kernel, count: 75, matches: headline, link: below_base, join_at: 4s, join_spread: 4s, kernel_link: true}
  - {name: varying, count: 75, matches: headline, link: varying, join_at: 4s, join_spread: 4s}
  - {name: varying_kernel, count: 75, matches: headline, link: varying, join_at: 4s, join_spread: 4s, kernel_link: true}
  - {name: outages, count: 75, matches: headline, link: outages, join_at: 4s, join_spread: 4s}
  - {name: outages_kernel, count: 75, matches: headline, link: outages, join_at: 4s, join_spread: 4s, kernel_link: true}
  - {name: distant, count: 25, matches: headline, link: distant, join_at: 4s, join_spread: 4s}
  - {name: distant_kernel, count: 25, matches: headline, link: distant, join_at: 4s, join_spread: 4s, kernel_link: true}
expect:
  viewer_groups.above_base_kernel.model_gap: {max: 0.05}
  viewer_groups.below_base_kernel.model_gap: {max: 0.05}
  viewer_groups.varying_kernel.model_gap: {max: 0.05}
  viewer_groups.outages_kernel.model_gap: {max: 0.05}
  viewer_groups.distant_kernel.model_gap: {max: 0.05}
