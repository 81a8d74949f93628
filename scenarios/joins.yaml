# One relay core's sustained rate of joins. Sessions last a second on average, so the count is also the joins per second.
# The bitrate is low, so that the result measures handshakes and admission rather than video.
name: joins
seed: 1
duration: 16s
warmup: 6s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 3, relay_cores: 1}
matches:
  - {name: ranked, count: 20, bitrate_kbps: 200, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 400, matches: ranked, link: broadband, join_at: 4s, join_spread: 1s, mean_session: 1s, standby_on_same_relay: true, kernel_link: true}
expect:
  # An idle relay has 240 and 950 ms.
  viewer_groups.fast.first_frame_p50_ms: {max: 500}
  viewer_groups.fast.first_frame_p99_ms: {max: 1500}
