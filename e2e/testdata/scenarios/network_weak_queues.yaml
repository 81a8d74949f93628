# Small versions of short_queues.yaml and token_buckets.yaml: weak viewers on kernel links get no late frame.
duration: 20s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 0, relay_cores: 1}
links:
  broadband: {rate_kbps: 50000, rtt_ms: 20}
  short_queue:
    rtt_ms: [180, 260]
    queue_ms: [50, 150]
    schedule:
      - {duration: 5s, rate_kbps: [2500, 4000]}
      - {duration: 5s, rate_kbps: [900, 1500]}
  token_bucket: {rate_kbps: [700, 1400], rtt_ms: [20, 100], queue_ms: [500, 2000], burst_kb: 128}
matches:
  - {name: final}
viewers:
  - {name: fast, count: 30, matches: final, link: broadband}
  - {name: short_queue, count: 16, matches: final, link: short_queue, join_at: 2s, join_spread: 2s, kernel_link: true}
  - {name: token_bucket, count: 8, matches: final, link: token_bucket, join_at: 2s, join_spread: 2s, mean_session: 5s, kernel_link: true}
expect:
  viewer_groups.short_queue.frames_received: {min: 2000}
  viewer_groups.token_bucket.frames_received: {min: 400}
