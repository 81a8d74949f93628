# A tenth of peak_sites.yaml, with the same load on each host.
name: peak_sites_tenth
seed: 10
duration: 150s
warmup: 70s
tls: true
cluster: {coordinators: 3, origins: 3, relays: 26, archives: 4, relay_cores: 3, sites: 13, site_roles: [relay]}
matches:
  - {name: headline, count: 1, scheduled: true, start_at: 65s}
  - {name: ranked, count: 149, start_spread: 10s}
  # The least popular quarter of the matches is replaced between 71 s and 76 s.
  - {name: ending, count: 50, start_at: 3s, start_spread: 5s, duration: 68s}
  - {name: starting, count: 50, start_at: 71s, start_spread: 5s}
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
  - {name: headline_fast, count: 2670, matches: headline, link: broadband, join_at: 40s, join_spread: 20s}
  - {name: headline_weak, count: 1330, matches: headline, link: phone, join_at: 41s, join_spread: 20s}
  - {name: ranked_fast, count: 16720, matches: ranked, link: broadband, zipf_slices: 10,
     join_at: 10s, join_spread: 50s, mean_session: 600s}
  - {name: ranked_weak, count: 8365, matches: ranked, link: phone, zipf_slices: 10,
     join_at: 12s, join_spread: 50s, mean_session: 300s}
  # That quarter has 3.5% of the Zipf distribution, in which it is nearly uniform.
  - {name: ending_fast, count: 610, matches: ending, link: broadband, zipf_slices: 1, zipf_exponent: 0,
     join_at: 10s, join_spread: 50s, mean_session: 600s}
  - {name: ending_weak, count: 305, matches: ending, link: phone, zipf_slices: 1, zipf_exponent: 0,
     join_at: 12s, join_spread: 50s, mean_session: 300s}
  - {name: starting_fast, count: 610, matches: starting, link: broadband, zipf_slices: 1, zipf_exponent: 0,
     join_at: 76s, join_spread: 3s, mean_session: 600s}
  - {name: starting_weak, count: 305, matches: starting, link: phone, zipf_slices: 1, zipf_exponent: 0,
     join_at: 76s, join_spread: 3s, mean_session: 300s}
# Relays N and N + 13 share a site, and only the first is ever a target.
faults:
  - {at: 45s, action: kill, target: "coordinator:0", duration: 15s}
  - {at: 80s, action: kill, target: "relay:0", duration: 10s}
  - {at: 80s, action: kill, target: "relay:5", duration: 10s}
  - {at: 80s, action: kill, target: "relay:10", duration: 10s}
  - {at: 95s, action: pause, target: "relay:1", duration: 5s}
  - {at: 108s, action: partition, target: "relay:2", duration: 8s}
  - {at: 108s, action: partition, target: "relay:8", peers: relay, duration: 8s}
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
  match_groups.headline.relay_count_peak: {min: 12}
  viewer_groups.headline_fast.first_frame_max_ms: {max: 3000}
  viewer_groups.headline_weak.no_frame_count: {max: 0}
  viewer_groups.ending_fast.frame_age_p99_ms: {max: 100}
  viewer_groups.starting_fast.frame_age_p99_ms: {max: 100}
  viewer_groups.headline_fast.first_frame_p99_ms: {max: 1000}
  viewer_groups.ranked_fast.first_frame_p99_ms: {max: 1000}
  viewer_groups.ending_fast.first_frame_p99_ms: {max: 1000}
  viewer_groups.starting_fast.first_frame_p99_ms: {max: 1000}
  match_groups.headline.saved_ratio: {min: 1}
  match_groups.ending.saved_ratio: {min: 1}
  match_groups.starting.saved_ratio: {min: 1}
  match_groups.headline.save_latency_outside_faults_p99_ms: {max: 200}
  match_groups.ranked.save_latency_outside_faults_p99_ms: {max: 200}
  match_groups.ending.save_latency_outside_faults_p99_ms: {max: 200}
  match_groups.starting.save_latency_outside_faults_p99_ms: {max: 200}
