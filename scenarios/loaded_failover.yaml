# One of four relays is killed while each has 2,000 viewers, 6 s after the last join.
name: loaded_failover
seed: 32
duration: 26s
warmup: 12s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 4, archives: 3, relay_cores: 1}
matches:
  - {name: ranked, count: 20, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: fast, count: 8000, matches: ranked, link: broadband, join_at: 2s, join_spread: 8s, initial_relay: all}
faults:
  - {at: 16s, action: kill, target: "relay:busiest"}
expect:
  viewer_groups.fast.refused_count: {max: 0}
  viewer_groups.fast.frames_missed: {max: 0}
