# A small form of peak.yaml, faults included, for about ten hosts.
name: rehearsal
seed: 17
duration: 75s
warmup: 15s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 4, archives: 3, relay_cores: 4, relay_fanout: 2}
matches:
  - {name: headline, count: 1, bitrate_kbps: 250}
  - {name: ranked, count: 60, bitrate_kbps: 250, start_spread: 3s}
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
  - {name: headline_fast, count: 400, matches: headline, link: broadband, join_at: 3s, join_spread: 8s, initial_relay: all}
  - {name: headline_weak, count: 200, matches: headline, link: phone, join_at: 4s, join_spread: 8s}
  - {name: ranked_fast, count: 2400, matches: ranked, link: broadband, join_at: 3s, join_spread: 8s, mean_session: 600s}
  - {name: ranked_weak, count: 1200, matches: ranked, link: phone, join_at: 4s, join_spread: 8s, mean_session: 300s}
faults:
  - {at: 18s, action: kill, target: "relay:0", duration: 6s}
  - {at: 29s, action: pause, target: "relay:1", duration: 5s}
  - {at: 40s, action: partition, target: "relay:2", duration: 8s}
  - {at: 54s, action: kill, target: "origin:0", duration: 8s}
  - {at: 67s, action: kill, target: "archive:0"}
expect:
  viewer_groups.headline_fast.frames_missed: {max: 0}
  viewer_groups.headline_fast.freeze_max_ms: {max: 1000}
  viewer_groups.headline_fast.frame_age_p99_ms: {max: 100}
  viewer_groups.ranked_fast.frame_age_p99_ms: {max: 100}
  viewer_groups.ranked_fast.refused_count: {max: 0}
  viewer_groups.headline_weak.base_efficiency: {min: 0.80}
  match_groups.ranked.saved_ratio: {min: 1}
  match_groups.headline.relay_count_peak: {min: 4}
