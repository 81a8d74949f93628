# One of two one-core relays is killed, and the survivor cannot carry both audiences. Its own viewers lose nothing.
# The bound on lost frames is every window of the other relay's viewers after the fault.
name: surplus_failover
seed: 77
duration: 36s
warmup: 16s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 0, relay_cores: 1}
matches:
  - {name: ranked, count: 20, start_spread: 2s}
links:
  broadband: {rate_kbps: [50000, 150000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: staying, count: 1900, matches: ranked, link: broadband, join_at: 2s, join_spread: 14s, initial_relay: 0}
  - {name: moving, count: 1900, matches: ranked, link: broadband, join_at: 2s, join_spread: 14s, initial_relay: 1}
faults:
  - {at: 22s, action: kill, target: "relay:1"}
expect:
  viewer_groups.staying.frames_missed: {max: 0}
  viewer_groups.staying.reconnect_count: {max: 0}
  violations.fast_frame_loss: {max: 805000}
