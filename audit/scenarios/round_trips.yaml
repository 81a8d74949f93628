# Fast viewers on real TCP at 20 to 300 ms keep 29 of 30 frames through single faults.
name: round_trips
seed: 9101
duration: 55s
warmup: 8s
tls: true
cluster: {coordinators: 3, origins: 2, relays: 4, archives: 3, relay_cores: 1, relay_fanout: 1}
matches:
  - {name: game, count: 4, start_spread: 2s}
links:
  near: {rate_kbps: [8000, 40000], rtt_ms: [20, 80], queue_ms: 100}
  far: {rate_kbps: [8000, 40000], rtt_ms: [80, 200], queue_ms: 200}
  overseas: {rate_kbps: [8000, 40000], rtt_ms: [200, 300], queue_ms: 300}
viewers:
  - {name: near, count: 70, matches: game, link: near, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: far, count: 70, matches: game, link: far, join_at: 3s, join_spread: 4s, kernel_link: true}
  - {name: overseas, count: 70, matches: game, link: overseas, join_at: 3s, join_spread: 4s, kernel_link: true}
faults:
  - {at: 15400ms, action: pause, target: "relay:interior", duration: 4s}
  - {at: 25100ms, action: kill, target: "relay:busiest", duration: 2s}
  - {at: 35700ms, action: partition, target: "relay:busiest", duration: 4s}
  - {at: 46s, action: pause, target: "origin:busiest", duration: 3s}
