# A first run for a laptop: fast and weak viewers, a relay crash and the final replay, in 15 s.
name: smoke
seed: 18
duration: 15s
warmup: 4s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 3, relay_cores: 1}
matches:
  - {name: ranked, count: 3, start_spread: 1s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
  phone: {rate_kbps: [900, 2400], rtt_ms: [60, 160], queue_ms: 800}
viewers:
  - {name: fast, count: 80, matches: ranked, link: broadband, join_at: 1s, join_spread: 1s}
  - {name: weak, count: 20, matches: ranked, link: phone, join_at: 2s, join_spread: 1s}
faults:
  - {at: 7s, action: kill, target: "relay:busiest", duration: 3s}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.mean_fps: {min: 29}
  viewer_groups.weak.mean_fps: {min: 5}
  match_groups.ranked.saved_ratio: {min: 1}
