# The publish path of wide_tree alone: 2,000 small matches and no viewers.
name: many_encoders
seed: 9
duration: 20s
warmup: 5s
tls: true
cluster: {coordinators: 1, origins: 2, relays: 1, archives: 3, relay_cores: 1}
matches:
  - {name: unwatched, count: 2000, bitrate_kbps: 150, start_spread: 2s}
expect:
  match_groups.unwatched.saved_ratio: {min: 1}
