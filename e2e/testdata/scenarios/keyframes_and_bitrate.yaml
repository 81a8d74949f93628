# A keyframe storm is merged, and the bitrate follows only a majority of struggling viewers.
duration: 24s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 0, relay_cores: 1}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
  congested: {rate_kbps: [250, 350], rtt_ms: [50, 120], queue_ms: 500}
matches:
  - {name: storm, bitrate_kbps: 300, keyframe_interval: 30s}
  - {name: minority, bitrate_kbps: 500}
  - {name: majority, bitrate_kbps: 500}
viewers:
  - {name: crowd, count: 60, matches: storm, link: broadband, join_spread: 1s, behavior: no_resume, initial_relay: 0,
     waits_for_initial_relay: true}
  - {name: spam, count: 2, matches: storm, link: broadband, join_at: 15s, behavior: keyframe_spam}
  - {name: minority_fast, count: 6, matches: minority, link: broadband, initial_relay: 1}
  - {name: minority_weak, count: 5, matches: minority, link: congested, initial_relay: 2}
  # The bitrate must fall within 18 s of these joins.
  - {name: majority_fast, count: 3, matches: majority, link: broadband, join_at: 6s, initial_relay: 1}
  - {name: majority_weak, count: 7, matches: majority, link: congested, join_at: 6s, initial_relay: 2}
faults:
  # On a busy machine the joins queue, and a viewer that gets a full ticket asks again only after seconds.
  - {at: 11s, action: kill, target: "relay:0"}
expect:
  match_groups.storm.extra_keyframes: {min: 1, max: 12}
  viewer_groups.crowd.reconnect_count: {min: 60}
  match_groups.minority.target_bitrate_min_kbps: {min: 500}
  match_groups.majority.target_bitrate_min_kbps: {max: 499}
