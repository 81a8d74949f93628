# One relay's steady capacity for broadband viewers, which "tuvalo-bench capacity --peer nchan" compares with Nchan's.
# Each viewer's standby is on the same relay, because the average relay of a cluster holds as many standbys as viewers.
name: fast_viewers
seed: 1
duration: 40s
warmup: 30s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 3, relay_cores: 2}
matches:
  - {name: ranked, count: 20, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 2600, matches: ranked, link: broadband, join_at: 2s, join_spread: 18s, standby_on_same_relay: true, kernel_link: true}
expect:
  viewer_groups.fast.no_frame_count: {max: 0}
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.frame_age_p99_ms: {max: 100}
