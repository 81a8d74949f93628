# Viewers that are just fast enough join on distant links whose queues are shorter than their round trips.
name: distant_joiners
duration: 40s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 0, relay_cores: 2}
matches: [{name: headline, count: 1}]
links:
  far: {rate_kbps: [3760, 4500], rtt_ms: [180, 260], queue_ms: [40, 110]}
viewers:
  - {name: far, count: 200, matches: headline, link: far, join_at: 2s, join_spread: 4s, mean_session: 8s, kernel_link: true}
expect:
  viewer_groups.far.frames_missed: {max: 0}
