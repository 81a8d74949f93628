# The weak link carries at most 412,500 bytes per viewer, half of the match.
duration: 14s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 3, relay_cores: 1}
matches:
  - {name: final, bitrate_kbps: 500}
links:
  broadband: {rate_kbps: 20000, rtt_ms: 20, queue_ms: 50}
  weak:
    rtt_ms: 80
    queue_ms: 800
    synchronized: true
    schedule: [{duration: 6s, rate_kbps: 300}, {duration: 2s, rate_kbps: 0}]
viewers:
  - {name: fast, count: 12, matches: final, link: broadband, join_at: 1s}
  - {name: model, count: 3, matches: final, link: weak, join_at: 1s}
  - {name: kernel, count: 3, matches: final, link: weak, join_at: 1s, kernel_link: true}
  - {name: lossy, count: 3, matches: final, link: weak, join_at: 1s, kernel_link: true, loss_percent: 3}
  - {name: unreachable, count: 1, matches: final, link: weak, join_at: 1s, kernel_link: true, loss_percent: 100}
expect:
  viewer_groups.model.bytes_received: {min: 400000, max: 1237500}
  viewer_groups.kernel.bytes_received: {min: 400000, max: 1237500}
  viewer_groups.kernel.model_gap: {max: 0.4}
  viewer_groups.lossy.bytes_received: {min: 100000, max: 1237500}
  viewer_groups.unreachable.refused_count: {min: 1}
