# Delayed matches through the crash of an origin, an archive node and a relay, without coordinators.
duration: 20s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 2, archives: 3, relay_cores: 1}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
  phone: {rate_kbps: [200, 280], rtt_ms: [60, 160], queue_ms: 800}
matches:
  - {name: final, count: 1, bitrate_kbps: 300, audio_kbps: 32, events: true, delay: 3s, scheduled: true, start_at: 1s}
  - {name: heat, count: 1, bitrate_kbps: 300, delay: 2s}
viewers:
  - {name: fast, count: 8, matches: final, link: broadband, initial_relay: all}
  - {name: weak, count: 4, matches: heat, link: phone}
replay_viewers:
  - {name: replay, count: 2, matches: heat, join_at: 1s}
faults:
  - {at: 6s, action: kill, target: "coordinator:0", duration: 11s}
  - {at: 7s, action: kill, target: "origin:0", duration: 1s}
  - {at: 9s, action: kill, target: "archive:0", duration: 1s}
  - {at: 13s, action: kill, target: "relay:0", duration: 1s}
expect:
  viewer_groups.fast.frames_missed: {max: 0}
  viewer_groups.fast.frames_received: {min: 3000}
  viewer_groups.fast.events_expected: {min: 400}
  viewer_groups.fast.events_missed: {max: 0}
  match_groups.final.saved_ratio: {min: 1}
