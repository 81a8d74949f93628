# Two of five archive nodes receive at a third of the rate that they need. Without replacements, frames stay unsaved.
duration: 20s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 1, archives: 5, relay_cores: 1}
matches:
  - {name: ranked, count: 5, bitrate_kbps: 500}
links:
  cable: {rate_kbps: 20000, rtt_ms: 20, queue_ms: 50}
viewers:
  - {name: fast, count: 10, matches: ranked, link: cable, join_at: 1s}
faults:
  - {at: 2s, action: throttle, target: "archive:0", rate_kbps: 500}
  - {at: 2s, action: throttle, target: "archive:1", rate_kbps: 500}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  match_groups.ranked.saved_ratio: {min: 1}
