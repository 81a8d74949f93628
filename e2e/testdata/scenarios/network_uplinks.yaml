# Encoders on links of 1.6 times their bitrate: a dip, an outage and an origin pause.
# The dip and the outage follow the third keyframe, so a viewer that joins too late for the first still plays before them.
duration: 24s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 1, archives: 3, relay_cores: 1}
matches:
  - {name: steady, count: 2, bitrate_kbps: 500, uplink: home}
  - {name: dip, bitrate_kbps: 500, uplink: home_dip}
  - {name: outage, bitrate_kbps: 500, uplink: home_outage}
links:
  cable: {rate_kbps: 20000, rtt_ms: 20, queue_ms: 50}
  home: {rate_kbps: 800, rtt_ms: 40, queue_ms: 200}
  home_dip:
    rtt_ms: 40
    queue_ms: 200
    synchronized: true
    schedule: [{duration: 5s, rate_kbps: 800}, {duration: 3s, rate_kbps: 200}, {duration: 600s, rate_kbps: 800}]
  home_outage:
    rtt_ms: 40
    queue_ms: 200
    synchronized: true
    schedule: [{duration: 5s, rate_kbps: 800}, {duration: 3s, rate_kbps: 0}, {duration: 600s, rate_kbps: 800}]
viewers:
  - {name: steady, count: 6, matches: steady, link: cable, join_at: 1s}
  - {name: dip, count: 2, matches: dip, link: cable, join_at: 1s}
  - {name: outage, count: 2, matches: outage, link: cable, join_at: 1s}
faults:
  - {at: 18s, action: pause, target: "origin:0", duration: 1500ms}
expect:
  viewer_groups.steady.frames_missed: {max: 0}
  match_groups.steady.saved_ratio: {min: 1}
  match_groups.dip.saved_ratio: {min: 1}
  match_groups.outage.saved_ratio: {min: 1}
  viewer_groups.outage.frames_missed: {min: 1}
