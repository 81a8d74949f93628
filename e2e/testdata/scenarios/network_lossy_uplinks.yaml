# Encoders on uplinks that lose packets. The second pause moves them back to connections that have been idle.
duration: 20s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 1, archives: 3, relay_cores: 1}
matches:
  - {name: ranked, count: 4, bitrate_kbps: 500, uplink: home, uplink_loss_percent: 1}
links:
  cable: {rate_kbps: 20000, rtt_ms: 20, queue_ms: 50}
  home: {rate_kbps: 4000, rtt_ms: 40, queue_ms: 100}
viewers:
  - {name: fast, count: 12, matches: ranked, zipf_exponent: 0.1, link: cable, join_at: 1s}
faults:
  - {at: 4s, action: pause, target: "origin:0", duration: 1500ms}
  - {at: 15s, action: pause, target: "origin:1", duration: 1500ms}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  match_groups.ranked.saved_ratio: {min: 1}
