# A small replay_audience.
duration: 10s
warmup: 2s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 3, relay_cores: 1}
matches:
  - {name: finished, bitrate_kbps: 300, keyframe_interval: 1s, duration: 3s}
  - {name: live, bitrate_kbps: 300, keyframe_interval: 1s}
replay_viewers:
  - {name: finished, count: 20, matches: finished, join_at: 4s, mean_seek_interval: 2s}
  - {name: live, count: 20, matches: live, join_at: 4s, mean_seek_interval: 2s}
faults:
  - {at: 5s, action: kill, target: "archive:0"}
  - {at: 6s, action: kill, target: "relay:0"}
expect:
  replay_groups.finished.stall_max_ms: {max: 1000}
  replay_groups.live.stall_max_ms: {max: 1000}
  loads_per_segment_max: {min: 0.5, max: 1}
