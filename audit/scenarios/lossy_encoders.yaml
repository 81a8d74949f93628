# Encoders on lossy uplinks change origins, and their viewers keep 29 of 30 frames.
name: lossy_encoders
seed: 9107
duration: 58s
warmup: 8s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 2, archives: 3, relay_cores: 1}
matches:
  - {name: near, count: 6, start_spread: 2s, uplink: near, uplink_loss_percent: 2}
  - {name: medium, count: 6, start_spread: 2s, uplink: medium, uplink_loss_percent: 1}
  - {name: far, count: 6, start_spread: 2s, uplink: far, uplink_loss_percent: 0.3}
links:
  cable: {rate_kbps: 40000, rtt_ms: 20, queue_ms: 50}
  near: {rate_kbps: 10000, rtt_ms: 30, queue_ms: 60}
  medium: {rate_kbps: 6000, rtt_ms: 80, queue_ms: 100}
  far: {rate_kbps: 10000, rtt_ms: 160, queue_ms: 150}
viewers:
  - {name: near, count: 36, matches: near, link: cable, join_at: 5s, join_spread: 4s, zipf_exponent: 0.1}
  - {name: medium, count: 36, matches: medium, link: cable, join_at: 5s, join_spread: 4s, zipf_exponent: 0.1}
  - {name: far, count: 36, matches: far, link: cable, join_at: 5s, join_spread: 4s, zipf_exponent: 0.1}
faults:
  - {at: 18s, action: kill, target: "origin:busiest", duration: 2s}
  - {at: 32s, action: pause, target: "origin:busiest", duration: 3s}
  - {at: 46s, action: partition, target: "origin:busiest", duration: 3s}
expect:
  match_groups.near.saved_ratio: {min: 1}
  match_groups.medium.saved_ratio: {min: 1}
  match_groups.far.saved_ratio: {min: 1}
