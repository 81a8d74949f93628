# 4,000 viewers replay three finished matches beside mixed_audience, while an archive node and a relay are killed.
name: replay_audience
seed: 1
duration: 90s
warmup: 10s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 6, archives: 3, relay_cores: 2, relay_fanout: 2}
matches:
  - {name: headline, count: 1}
  - {name: ranked, count: 30, start_spread: 2s}
  - {name: final, count: 3, duration: 50s}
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
viewers:
  - {name: headline_fast, count: 1600, matches: headline, link: broadband, join_at: 2s, join_spread: 6s}
  - {name: headline_weak, count: 800, matches: headline, link: phone, join_at: 3s, join_spread: 6s}
  - {name: ranked_fast, count: 2400, matches: ranked, link: broadband, join_at: 2s, join_spread: 6s, mean_session: 60s}
  - {name: ranked_weak, count: 1200, matches: ranked, link: phone, join_at: 3s, join_spread: 6s, mean_session: 60s}
replay_viewers:
  - {name: replay, count: 4000, matches: final, join_at: 52s, join_spread: 6s, mean_seek_interval: 20s}
faults:
  - {at: 52100ms, action: kill, target: "archive:0"} # while the caches fill
  - {at: 70s, action: kill, target: "relay:busiest"}
expect:
  replay_groups.replay.stall_max_ms: {max: 1000}
  replay_groups.replay.seek_p99_ms: {max: 300}
  loads_per_segment_max: {max: 1}
  match_groups.headline.saved_ratio: {min: 1}
  match_groups.ranked.saved_ratio: {min: 1}
  viewer_groups.headline_fast.frames_missed: {max: 0}
  viewer_groups.headline_fast.frame_age_p99_ms: {max: 100}
  viewer_groups.ranked_fast.frame_age_p99_ms: {max: 100}
  viewer_groups.ranked_fast.first_frame_p99_ms: {max: 1000}
  viewer_groups.ranked_fast.refused_count: {max: 0}
  viewer_groups.headline_weak.mean_fps: {min: 10}
  viewer_groups.headline_weak.stale_arrival_ratio: {max: 0.03}
