# An origin's outbound link falls to little more than its relay needs. Without a move, the matches end with unsaved frames.
duration: 18s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 1, archives: 3, relay_cores: 1}
matches:
  - {name: ranked, count: 16, bitrate_kbps: 300, start_spread: 1s}
links:
  cable: {rate_kbps: 20000, rtt_ms: 20, queue_ms: 50}
viewers:
  - {name: fast, count: 4, matches: ranked, link: cable, join_at: 1s}
faults:
  - {at: 3s, action: saturate, target: "origin:busiest", rate_kbps: 3000}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  match_groups.ranked.saved_ratio: {min: 1}
