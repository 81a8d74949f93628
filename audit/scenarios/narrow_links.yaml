# Viewers with 1.52 to 1.8 times the bitrate are fast, and keep 29 of 30 frames through relay faults.
name: narrow_links
seed: 9102
duration: 55s
warmup: 8s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 3, archives: 3, relay_cores: 1}
matches:
  - {name: game, count: 4, start_spread: 2s}
links:
  near: {rate_kbps: [3800, 4500], rtt_ms: [20, 80], queue_ms: 200}
  far: {rate_kbps: [3800, 4500], rtt_ms: [80, 200], queue_ms: 200}
  overseas: {rate_kbps: [3800, 4500], rtt_ms: [200, 300], queue_ms: 300}
viewers:
  - {name: near, count: 60, matches: game, link: near, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: far, count: 60, matches: game, link: far, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: overseas, count: 60, matches: game, link: overseas, join_at: 3s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 25s, action: kill, target: "relay:busiest", duration: 3s}
  - {at: 40500ms, action: pause, target: "relay:busiest", duration: 3s}
