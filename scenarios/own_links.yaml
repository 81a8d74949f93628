# All viewers of each relay have the same trouble on their own links at the same time: a deep queue, a short one, or random loss.
# That is no full uplink, so nobody is shed, and later viewers are admitted.
name: own_links
seed: 76
duration: 36s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 0, relay_cores: 1}
matches:
  - {name: final, count: 1}
links:
  broadband: {rate_kbps: 50000, rtt_ms: 20, queue_ms: 50}
  deep_queue:
    rtt_ms: [50, 120]
    queue_ms: 500
    synchronized: true
    schedule: [{duration: 12s, rate_kbps: 10000}, {duration: 24s, rate_kbps: [1200, 1800]}]
  short_queue:
    rtt_ms: [50, 120]
    queue_ms: 30
    synchronized: true
    schedule: [{duration: 12s, rate_kbps: 10000}, {duration: 24s, rate_kbps: [1200, 1800]}]
  distant: {rate_kbps: [8000, 20000], rtt_ms: [100, 200], queue_ms: 100}
viewers:
  - {name: deep, count: 30, matches: final, link: deep_queue, join_at: 2s, join_spread: 2s, kernel_link: true, initial_relay: 0}
  - {name: short, count: 30, matches: final, link: short_queue, join_at: 2s, join_spread: 2s, kernel_link: true, initial_relay: 1}
  - {name: lossy, count: 30, matches: final, link: distant, join_at: 2s, join_spread: 2s, kernel_link: true, loss_percent: 2, initial_relay: 2}
  - {name: late, count: 90, matches: final, link: broadband, join_at: 20s, join_spread: 2s, initial_relay: all}
expect:
  viewer_groups.late.reconnect_count: {max: 0}
  viewer_groups.late.first_frame_max_ms: {max: 1500}
  nodes.relay:0.viewer_count_peak: {min: 55}
  nodes.relay:1.viewer_count_peak: {min: 55}
  nodes.relay:2.viewer_count_peak: {min: 55}
