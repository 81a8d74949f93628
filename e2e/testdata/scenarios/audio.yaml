# Sound through the failure of a relay, an origin and an archive node, also for viewers who are too slow for video.
name: audio
seed: 42
duration: 21s
warmup: 3s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 3, archives: 3, relay_cores: 1}
matches:
  - {name: final, count: 1, bitrate_kbps: 1000, audio_kbps: 48}
links:
  broadband: {rate_kbps: 50000, rtt_ms: [10, 40], queue_ms: 50}
  narrow: {rate_kbps: [200, 500], rtt_ms: [40, 100], queue_ms: 800}
viewers:
  - {name: fast, count: 12, matches: final, link: broadband, join_at: 1s, join_spread: 1s, initial_relay: all}
  - {name: weak, count: 4, matches: final, link: narrow, join_at: 1s, join_spread: 1s}
faults:
  - {at: 6s, action: kill, target: "relay:busiest", duration: 2s}
  - {at: 11s, action: kill, target: "origin:busiest", duration: 2s}
  - {at: 15s, action: kill, target: "archive:0", duration: 2s}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.gap_ratio: {max: 0}
  viewer_groups.fast.audio_missed_ratio: {max: 0}
  viewer_groups.fast.audio_frames_expected: {min: 9000}
  viewer_groups.weak.audio_missed_ratio: {max: 0.05}
  match_groups.final.saved_ratio: {min: 1}
