# Every relay is starved for 6 s. Its inbound link then has room for its own matches, but not for all that viewers try.
# Fast viewers lose frames until it recovers. About 110 sessions lie wholly between the fault and the end of the warmup, and may be refused.
name: starved_cluster
seed: 19
duration: 44s
warmup: 30s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 20, archives: 0, relay_cores: 1, relay_max_viewers: 410}
matches:
  - {name: ranked, count: 200, bitrate_kbps: 150, start_spread: 2s}
links:
  broadband: {rate_kbps: [5000, 15000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 6000, matches: ranked, link: broadband, join_at: 2s, join_spread: 5s, mean_session: 100s}
faults:
  - {at: 10s, action: throttle, target: "relay:0", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:1", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:2", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:3", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:4", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:5", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:6", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:7", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:8", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:9", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:10", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:11", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:12", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:13", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:14", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:15", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:16", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:17", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:18", rate_kbps: 600, duration: 6s}
  - {at: 10s, action: throttle, target: "relay:19", rate_kbps: 600, duration: 6s}
  - {at: 16s, action: throttle, target: "relay:0", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:1", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:2", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:3", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:4", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:5", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:6", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:7", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:8", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:9", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:10", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:11", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:12", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:13", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:14", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:15", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:16", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:17", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:18", rate_kbps: 7000}
  - {at: 16s, action: throttle, target: "relay:19", rate_kbps: 7000}
expect:
  viewer_groups.fast.mean_fps: {min: 29}
  viewer_groups.fast.refused_count: {max: 110}
  violations.fast_frame_loss: {max: 2400000}
