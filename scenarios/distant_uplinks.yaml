# Encoders up to 250 ms away, on links that dip, fail or flap, while origins crash, are cut off and pause.
name: distant_uplinks
seed: 5
duration: 80s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 2, archives: 3, relay_cores: 1}
matches:
  - {name: steady, count: 8, start_spread: 2s, uplink: far}
  - {name: dip, count: 8, start_spread: 2s, uplink: far_dip, keyframe_interval: 10s}
  - {name: outage, count: 8, start_spread: 2s, uplink: far_outage}
  - {name: flapping, count: 8, start_spread: 2s, bitrate_kbps: 1200, uplink: flapping, keyframe_interval: 4s}
links:
  distant: {rate_kbps: 20000, rtt_ms: [20, 300], queue_ms: 100}
  far: {rate_kbps: [4000, 8000], rtt_ms: [80, 250], queue_ms: 100}
  far_dip:
    rtt_ms: [80, 250]
    queue_ms: 300
    synchronized: true
    schedule: [{duration: 12s, rate_kbps: 5000}, {duration: 6s, rate_kbps: [500, 2000]}, {duration: 600s, rate_kbps: 5000}]
  far_outage:
    rtt_ms: [80, 250]
    queue_ms: 100
    synchronized: true
    schedule: [{duration: 12s, rate_kbps: 6000}, {duration: 4500ms, rate_kbps: 0}, {duration: 600s, rate_kbps: 6000}]
  flapping:
    rtt_ms: [20, 100]
    queue_ms: 1000
    synchronized: true
    schedule: [{duration: 16s, rate_kbps: 2200}, {duration: 1500ms, rate_kbps: 0}]
viewers:
  - {name: steady, count: 40, matches: steady, zipf_exponent: 0.1, link: distant, join_at: 5s, join_spread: 3s}
  - {name: dip, count: 40, matches: dip, zipf_exponent: 0.1, link: distant, join_at: 5s, join_spread: 3s}
  - {name: outage, count: 40, matches: outage, zipf_exponent: 0.1, link: distant, join_at: 5s, join_spread: 3s}
  - {name: flapping, count: 40, matches: flapping, zipf_exponent: 0.1, link: distant, join_at: 5s, join_spread: 3s}
faults:
  - {at: 40s, action: kill, target: "origin:0", duration: 2s}
  - {at: 46s, action: partition, target: "origin:1", peers: relay, duration: 4s}
  - {at: 60s, action: pause, target: "origin:0", duration: 3s}
expect:
  viewer_groups.steady.frames_missed: {max: 0}
  match_groups.steady.saved_ratio: {min: 1}
  match_groups.dip.saved_ratio: {min: 1}
  match_groups.outage.saved_ratio: {min: 1}
  match_groups.flapping.saved_ratio: {min: 1}
