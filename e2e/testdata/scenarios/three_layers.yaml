# Three temporal layers through the failure of a relay and an origin, also for viewers who get only some of them.
name: three_layers
seed: 43
duration: 16s
warmup: 3s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 3, archives: 3, relay_cores: 1}
matches:
  - {name: final, count: 1, bitrate_kbps: 1000, audio_kbps: 48, temporal_layers: 3}
links:
  broadband: {rate_kbps: 50000, rtt_ms: [10, 40], queue_ms: 50}
  narrow: {rate_kbps: [600, 900], rtt_ms: [40, 100], queue_ms: 800}
viewers:
  - {name: fast, count: 12, matches: final, link: broadband, join_at: 1s, join_spread: 1s, initial_relay: all}
  - {name: weak, count: 4, matches: final, link: narrow, join_at: 1s, join_spread: 1s}
faults:
  - {at: 6s, action: kill, target: "relay:busiest", duration: 2s}
  - {at: 11s, action: kill, target: "origin:busiest", duration: 2s}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.weak.frames_received: {min: 200}
  match_groups.final.saved_ratio: {min: 1}
