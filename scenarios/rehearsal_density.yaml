# A tenth of peak_full_counts.yaml, to size its hosts. After the faults, each relay has the load of the busiest one there.
name: rehearsal_density
seed: 10
duration: 150s
warmup: 70s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 14, archives: 3, relay_cores: 3, relay_max_viewers: 3400, relay_coalesce_delay: 180ms}
matches:
  - {name: headline, count: 1, bitrate_kbps: 250}
  - {name: ranked, count: 199, bitrate_kbps: 250, start_spread: 10s}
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
  - {name: headline_fast, count: 2670, matches: headline, link: broadband, join_at: 40s, join_spread: 20s, initial_relay: all}
  - {name: headline_weak, count: 1330, matches: headline, link: phone, join_at: 41s, join_spread: 20s}
  - {name: ranked_fast, count: 17330, matches: ranked, link: broadband, join_at: 10s, join_spread: 50s, mean_session: 600s}
  - {name: ranked_weak, count: 8670, matches: ranked, link: phone, join_at: 12s, join_spread: 50s, mean_session: 300s}
faults:
  - {at: 80s, action: kill, target: "relay:0", duration: 10s}
  - {at: 95s, action: pause, target: "relay:1", duration: 5s}
  - {at: 108s, action: partition, target: "relay:2", duration: 8s}
  - {at: 122s, action: kill, target: "origin:0", duration: 8s}
  - {at: 138s, action: kill, target: "archive:0"}
expect:
  viewer_groups.headline_fast.frames_missed: {max: 0}
  viewer_groups.headline_fast.freeze_max_ms: {max: 1000}
  viewer_groups.headline_fast.frame_age_p99_ms: {max: 100}
  viewer_groups.ranked_fast.frame_age_p99_ms: {max: 100}
  viewer_groups.ranked_fast.refused_count: {max: 0}
  viewer_groups.headline_weak.base_efficiency: {min: 0.80}
  match_groups.ranked.saved_ratio: {min: 1}
  match_groups.headline.relay_count_peak: {min: 14}
