# Fast viewers on kernel links, up to 300 ms away, lose no frame when their relay is killed or paused.
duration: 20s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 0, relay_cores: 1}
links:
  far: {rate_kbps: [10000, 50000], rtt_ms: [120, 220], queue_ms: 200}
  overseas: {rate_kbps: [10000, 30000], rtt_ms: [250, 300], queue_ms: 300}
matches:
  - {name: final}
viewers:
  - {name: far, count: 4, matches: final, link: far, join_spread: 1s, initial_relay: 0, kernel_link: true}
  - {name: overseas, count: 4, matches: final, link: overseas, join_spread: 1s, initial_relay: 0, kernel_link: true}
faults:
  - {at: 9s, action: kill, target: "relay:0"}
  - {at: 16s, action: pause, target: "relay:busiest"}
expect:
  viewer_groups.far.frames_missed: {max: 0}
  viewer_groups.overseas.frames_missed: {max: 0}
  faults.0.viewer_count: {min: 8}
  faults.1.viewer_count: {min: 4}
