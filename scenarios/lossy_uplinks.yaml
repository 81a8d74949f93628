# Encoders on uplinks that lose packets, while their origins crash, pause and are cut off in turn.
name: lossy_uplinks
seed: 71
duration: 130s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 2, archives: 3, relay_cores: 1}
matches:
  - {name: light, count: 8, start_spread: 2s, uplink: home, uplink_loss_percent: 0.2}
  - {name: medium, count: 8, start_spread: 2s, uplink: home, uplink_loss_percent: 0.5}
  - {name: heavy, count: 8, start_spread: 2s, uplink: home, uplink_loss_percent: 1}
links:
  cable: {rate_kbps: 50000, rtt_ms: 20, queue_ms: 50}
  home: {rate_kbps: 8000, rtt_ms: 100, queue_ms: 100}
viewers:
  - {name: light, count: 40, matches: light, zipf_exponent: 0.1, link: cable, join_at: 5s, join_spread: 3s}
  - {name: medium, count: 40, matches: medium, zipf_exponent: 0.1, link: cable, join_at: 5s, join_spread: 3s}
  - {name: heavy, count: 40, matches: heavy, zipf_exponent: 0.1, link: cable, join_at: 5s, join_spread: 3s}
# A pause or a partition leaves a standby that has carried the stream, and a crash leaves a new one.
faults:
  - {at: 15s, action: pause, target: "origin:busiest", duration: 1500ms}
  - {at: 30s, action: pause, target: "origin:busiest", duration: 1500ms}
  - {at: 45s, action: partition, target: "origin:busiest", peers: relay, duration: 3s}
  - {at: 60s, action: kill, target: "origin:busiest", duration: 1s}
  - {at: 75s, action: pause, target: "origin:busiest", duration: 1500ms}
  - {at: 90s, action: partition, target: "origin:busiest", duration: 3s}
  - {at: 105s, action: pause, target: "origin:busiest", duration: 5s}
  - {at: 120s, action: kill, target: "origin:busiest", duration: 1s}
expect:
  viewer_groups.light.frames_missed: {max: 0}
  viewer_groups.medium.frames_missed: {max: 0}
  viewer_groups.heavy.frames_missed: {max: 0}
  match_groups.light.saved_ratio: {min: 1}
  match_groups.medium.saved_ratio: {min: 1}
  match_groups.heavy.saved_ratio: {min: 1}
