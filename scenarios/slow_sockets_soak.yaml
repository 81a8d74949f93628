# slow_sockets.yaml for ten minutes: the relay's memory does not grow after the first minute.
name: slow_sockets_soak
seed: 2
duration: 600s
warmup: 10s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 3, relay_cores: 6}
matches:
  - {name: ranked, count: 20, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
  phone:
    rtt_ms: [60, 160]
    queue_ms: 800
    schedule:
      - {duration: 6s, rate_kbps: [1500, 3500]}
      - {duration: 4s, rate_kbps: [600, 1400]}
      - {duration: 2500ms, rate_kbps: 0}
      - {duration: 5s, rate_kbps: [900, 2400]}
  slow: {rate_kbps: [550, 800], rtt_ms: [100, 200], queue_ms: 2000}
  very_slow: {rate_kbps: [64, 500], rtt_ms: [100, 300], queue_ms: 2000}
viewers:
  - {name: fast, count: 5000, matches: ranked, link: broadband, join_at: 2s, join_spread: 7s}
  - {name: weak, count: 1000, matches: ranked, link: phone, join_at: 15s, join_spread: 5s}
  - {name: slow, count: 500, matches: ranked, link: slow, join_at: 15s, join_spread: 5s}
  - {name: very_slow, count: 500, matches: ranked, link: very_slow, join_at: 15s, join_spread: 5s}
  - {name: stalled, count: 1000, matches: ranked, link: broadband, join_at: 15s, join_spread: 5s, mean_session: 5s, behavior: stalled}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.frame_age_p99_ms: {max: 100}
  viewer_groups.weak.mean_fps: {min: 10}
  viewer_groups.weak.stale_arrival_ratio: {max: 0.03}
  viewer_groups.slow.mean_fps: {min: 3}
  nodes.relay:0.viewer_count_peak: {min: 7000}
  nodes.relay:0.rss_peak_mib: {max: 350}
  nodes.relay:0.socket_memory_peak_mib: {max: 350}
  nodes.relay:0.memory_peak_spread_ratio: {max: 1.1}
