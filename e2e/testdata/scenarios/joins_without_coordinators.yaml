# The only coordinator is down while viewers join, and a relay fails meanwhile.
duration: 16s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 3, relay_cores: 1}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
matches:
  - {name: ranked, count: 3, bitrate_kbps: 300}
viewers:
  - {name: crowd, count: 30, matches: ranked, link: broadband, join_at: 6s, join_spread: 1s}
  - {name: later, count: 10, matches: ranked, link: broadband, join_at: 9s, join_spread: 1s}
faults:
  - {at: 5s, action: kill, target: "coordinator:0", duration: 6s}
  - {at: 8s, action: kill, target: "relay:0"}
expect:
  viewer_groups.crowd.frames_missed: {max: 0}
  viewer_groups.later.frames_missed: {max: 0}
