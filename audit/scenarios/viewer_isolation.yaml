# Stalled sockets, keyframe requests and a crash affect neither fast viewers, memory nor the bitrate.
name: viewer_isolation
seed: 9115
duration: 50s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 2, archives: 3, relay_cores: 2}
matches:
  - {name: game, count: 1}
  - {name: weak, count: 1}
links:
  cable: {rate_kbps: 40000, rtt_ms: 20, queue_ms: 50}
  fast: {rate_kbps: [10000, 40000], rtt_ms: [20, 200], queue_ms: 200}
  phone: {rate_kbps: [900, 1800], rtt_ms: [60, 160], queue_ms: 500}
viewers:
  - {name: cable, count: 240, matches: game, link: cable, join_at: 1s, join_spread: 4s}
  - {name: fast, count: 60, matches: game, link: fast, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: no_resume, count: 200, matches: game, link: cable, join_at: 1s, join_spread: 4s, behavior: no_resume}
  - {name: spam, count: 30, matches: game, link: cable, join_at: 3s, join_spread: 4s, behavior: keyframe_spam}
  - {name: stalled, count: 400, matches: game, link: cable, join_at: 8s, join_spread: 4s, behavior: stalled}
  - {name: phone, count: 60, matches: weak, link: phone, join_at: 3s, join_spread: 4s}
faults:
  - {at: 30s, action: kill, target: "relay:busiest", duration: 5s}
expect:
  match_groups.game.mean_bitrate_kbps: {max: 3000}
  match_groups.weak.target_bitrate_min_kbps: {max: 2400}
  nodes.relay:0.rss_peak_mib: {max: 300}
  nodes.relay:1.rss_peak_mib: {max: 300}
