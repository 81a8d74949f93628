# With three sites, one relay fails at a time. A match enters a site through at most two relays.
name: site_relays
seed: 9113
duration: 55s
warmup: 8s
tls: true
cluster: {coordinators: 3, origins: 3, relays: 9, archives: 3, relay_cores: 1, sites: 3}
matches:
  - {name: game, count: 8, start_spread: 2s}
links:
  near: {rate_kbps: [10000, 40000], rtt_ms: [20, 50], queue_ms: 100}
  far: {rate_kbps: [10000, 40000], rtt_ms: [120, 300], queue_ms: 300}
viewers:
  - {name: near, count: 120, matches: game, link: near, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: far, count: 60, matches: game, link: far, join_at: 3s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 16s, action: kill, target: "relay:interior", duration: 4s}
  - {at: 29s, action: partition, target: "relay:interior", peers: relay, duration: 5s}
  - {at: 42s, action: pause, target: "relay:busiest", duration: 5s}
expect:
  match_groups.game.saved_ratio: {min: 1}
  match_groups.game.site_entry_count_peak: {max: 2}
  viewer_groups.near.other_site_frame_ratio: {max: 0.1}
