# rehearsal_density.yaml with more matches and no coalescing delay, so that hosts which carry that one exceed their packet rate.
# The limit of fast_frame_loss is every window of the last 43 s, in which the hosts can be overloaded.
name: rehearsal_overload
seed: 10
duration: 75s
warmup: 50s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 14, archives: 3, relay_cores: 3, relay_max_viewers: 3400}
matches:
  - {name: ranked, count: 400, bitrate_kbps: 250, start_spread: 4s}
links:
  broadband: {rate_kbps: [5000, 15000], rtt_ms: [10, 50], queue_ms: 50}
  phone:
    rtt_ms: [60, 160]
    queue_ms: 800
    schedule:
      - {duration: 6s, rate_kbps: [150, 350]}
      - {duration: 4s, rate_kbps: [60, 140]}
      - {duration: 2500ms, rate_kbps: 0}
      - {duration: 5s, rate_kbps: [90, 240]}
viewers:
  - {name: ranked_fast, count: 20000, matches: ranked, link: broadband, join_at: 4s, join_spread: 35s, mean_session: 600s}
  - {name: ranked_weak, count: 10000, matches: ranked, link: phone, join_at: 5s, join_spread: 35s, mean_session: 300s}
expect:
  viewer_groups.ranked_fast.mean_fps: {min: 15}
  match_groups.ranked.saved_ratio: {min: 1}
  violations.fast_frame_loss: {max: 26000000}
