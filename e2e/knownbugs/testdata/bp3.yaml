# Two of three relays pause at once, so some distant viewers lose their connection and their standby together.
duration: 22s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 0, relay_cores: 1}
matches:
  - {name: final, bitrate_kbps: 500}
links:
  distant: {rate_kbps: 20000, rtt_ms: [250, 300], queue_ms: 200}
viewers:
  - {name: fast, count: 18, matches: final, link: distant, join_at: 1s, join_spread: 1s, initial_relay: all}
faults:
  - {at: 14s, action: pause, target: "relay:0", duration: 5s}
  - {at: 14s, action: pause, target: "relay:1", duration: 5s}
