# Encoder restarts, loss of archive quorum, a wiped disk, and a node that is down in the final replay.
duration: 22s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 1, archives: 3, relay_cores: 1}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
matches:
  - {name: short, bitrate_kbps: 300, duration: 1500ms}
  - {name: stable, count: 2, bitrate_kbps: 300}
  - {name: unstable, bitrate_kbps: 300}
viewers:
  - {name: stable_fast, count: 8, matches: stable, link: broadband, join_spread: 1s}
  - {name: unstable_fast, count: 4, matches: unstable, link: broadband, join_spread: 1s}
faults:
  - {at: 3s, action: pause, target: "archive:0", duration: 2s}
  - {at: 3s, action: pause, target: "archive:1", duration: 2s}
  - {at: 6s, action: wipe, target: "archive:2", duration: 500ms}
  - {at: 8s, action: pause, target: "encoder:unstable", duration: 1s}
  - {at: 11s, action: kill, target: "encoder:unstable", duration: 500ms}
  - {at: 15s, action: pause, target: "origin:busiest", duration: 3s}
  - {at: 21s, action: kill, target: "archive:0"}
expect:
  viewer_groups.stable_fast.frames_missed: {max: 0}
  viewer_groups.unstable_fast.frames_received: {min: 1600}
  match_groups.short.frames_replayed: {min: 1}
  match_groups.stable.frames_replayed: {min: 1100}
  match_groups.stable.saved_ratio: {min: 1}
