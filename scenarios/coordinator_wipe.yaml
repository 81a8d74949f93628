# Every coordinator loses its disk in turn. Matches from before still replay, a restarted
# encoder gets a higher epoch, and new matches and viewers start afterwards.
name: coordinator_wipe
seed: 14
duration: 70s
warmup: 5s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 3, archives: 3, relay_cores: 2}
matches:
  - {name: early, count: 5, duration: 6s}
  - {name: ranked, count: 10, start_spread: 2s}
  - {name: restarted, count: 2}
  - {name: late, count: 5, start_at: 58s, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 600, matches: ranked, link: broadband, join_at: 2s, join_spread: 3s, mean_session: 20s}
  - {name: restarted_fast, count: 100, matches: restarted, link: broadband, join_at: 2s, join_spread: 3s}
  - {name: late_fast, count: 100, matches: late, link: broadband, join_at: 60s, join_spread: 2s}
faults:
  - {at: 10s, action: wipe, target: "coordinator:0", duration: 1s}
  - {at: 25s, action: wipe, target: "coordinator:1", duration: 1s}
  - {at: 40s, action: wipe, target: "coordinator:2", duration: 1s}
  - {at: 55s, action: kill, target: "encoder:restarted", duration: 1s}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.refused_count: {max: 0}
  viewer_groups.restarted_fast.freeze_max_ms: {max: 3500}
  viewer_groups.late_fast.refused_count: {max: 0}
  match_groups.early.frames_replayed: {min: 850}
  match_groups.ranked.saved_ratio: {min: 1}
  match_groups.late.saved_ratio: {min: 1}
