# A policer, which drops the excess without a queue, leaves a relay half of what its viewers need.
# Viewers move to the other relays and lose nothing, and the matches keep their bitrates.
name: public_policer
seed: 72
duration: 40s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 3, archives: 0, relay_cores: 1}
matches:
  - {name: ranked, count: 4, bitrate_kbps: 1000, start_spread: 2s}
links:
  broadband: {rate_kbps: 50000, rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 60, matches: ranked, link: broadband, join_at: 2s, join_spread: 2s, initial_relay: 0}
faults:
  - {at: 15s, action: saturate, target: "relay:0", peers: viewer, rate_kbps: 30000, queue_ms: 0, burst_kb: 200}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  match_groups.ranked.target_bitrate_min_kbps: {min: 1000}
