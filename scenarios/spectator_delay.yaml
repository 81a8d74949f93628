# Delayed matches through faults of origins, archive nodes, relays, coordinators and encoders.
name: spectator_delay
seed: 23
duration: 80s
warmup: 15s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 3, archives: 3, relay_cores: 1}
matches:
  - {name: final, count: 2, audio_kbps: 48, events: true, delay: 10s, scheduled: true, start_at: 2s}
  - {name: unstable, count: 2, delay: 5s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
  phone: {rate_kbps: [1200, 2200], rtt_ms: [60, 150], queue_ms: 400}
viewers:
  - {name: fast, count: 200, matches: final, link: broadband, join_spread: 2s}
  - {name: weak, count: 100, matches: final, link: phone, join_at: 12s, join_spread: 2s}
  - {name: unstable_fast, count: 50, matches: unstable, link: broadband, join_at: 6s, join_spread: 2s}
replay_viewers:
  - {name: replay, count: 10, matches: unstable, join_at: 2s}
faults:
  - {at: 16s, action: kill, target: "origin:0", duration: 2s}
  - {at: 22s, action: kill, target: "origin:1", duration: 2s}
  - {at: 27s, action: pause, target: "archive:0", duration: 6s}
  - {at: 28s, action: pause, target: "origin:busiest", duration: 4s}
  - {at: 38s, action: partition, target: "origin:busiest", peers: relay, duration: 5s}
  - {at: 46s, action: kill, target: "encoder:unstable", duration: 1s}
  - {at: 50s, action: wipe, target: "archive:1", duration: 1s}
  - {at: 55s, action: kill, target: "relay:busiest", duration: 2s}
  - {at: 62s, action: kill, target: "coordinator:0", duration: 10s}
  - {at: 62s, action: kill, target: "coordinator:1", duration: 10s}
  - {at: 65s, action: kill, target: "origin:busiest", duration: 2s}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.freeze_max_ms: {max: 1500}
  viewer_groups.fast.events_missed: {max: 0}
  match_groups.final.saved_ratio: {min: 1}
