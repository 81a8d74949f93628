# Every relay is starved for 6 s. Its inbound link then carries about 85% of what its matches need, and every match
# must keep its base layer.
name: undersized_links
seed: 19
duration: 40s
warmup: 30s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 10, archives: 0, relay_cores: 1, relay_max_viewers: 200}
matches:
  - {name: ranked, count: 100, bitrate_kbps: 1000, start_spread: 2s}
links:
  broadband: {rate_kbps: [33000, 100000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 800, matches: ranked, link: broadband, join_at: 2s, join_spread: 5s, mean_session: 100s}
faults:
  - {at: 10s, action: throttle, target: "relay:0", rate_kbps: 4000, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:1", rate_kbps: 4000, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:2", rate_kbps: 4000, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:3", rate_kbps: 4000, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:4", rate_kbps: 4000, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:5", rate_kbps: 4000, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:6", rate_kbps: 4000, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:7", rate_kbps: 4000, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:8", rate_kbps: 4000, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:9", rate_kbps: 4000, duration: 6s}
  - {at: 16s, action: throttle, target: "relay:0", rate_kbps: 12000}
  - {at: 16s, action: throttle, target: "relay:1", rate_kbps: 12000}
  - {at: 16s, action: throttle, target: "relay:2", rate_kbps: 12000}
  - {at: 16s, action: throttle, target: "relay:3", rate_kbps: 12000}
  - {at: 16s, action: throttle, target: "relay:4", rate_kbps: 12000}
  - {at: 16s, action: throttle, target: "relay:5", rate_kbps: 12000}
  - {at: 16s, action: throttle, target: "relay:6", rate_kbps: 12000}
  - {at: 16s, action: throttle, target: "relay:7", rate_kbps: 12000}
  - {at: 16s, action: throttle, target: "relay:8", rate_kbps: 12000}
  - {at: 16s, action: throttle, target: "relay:9", rate_kbps: 12000}
expect:
  viewer_groups.fast.mean_fps: {min: 25}
  viewer_groups.fast.base_efficiency: {min: 0.95}
  violations.fast_frame_loss: {max: 380000}
