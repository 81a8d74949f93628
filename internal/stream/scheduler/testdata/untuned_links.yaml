# Links, GOP lengths and bitrates other than those of scenarios/weak_links.yaml.
name: untuned_links
seed: 1
duration: 70s
warmup: 10s
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 3, relay_cores: 3}
matches:
  - {name: usual, count: 1}
  - {name: low, count: 1, bitrate_kbps: 250}
  - {name: high, count: 1, bitrate_kbps: 8000, keyframe_size_ratio: 4}
  - {name: short_gop, count: 1, keyframe_interval: 500ms, keyframe_size_ratio: 4}
  - {name: one_second_gop, count: 1, bitrate_kbps: 1000, keyframe_interval: 1s}
  - {name: long_gop, count: 1, bitrate_kbps: 1500, keyframe_interval: 10s, keyframe_size_ratio: 15}
links:
  slow: {rate_kbps: [550, 800], rtt_ms: [100, 200], queue_ms: 2000}
  very_slow: {rate_kbps: [64, 500], rtt_ms: [100, 300], queue_ms: 2000}
  narrow: {rate_kbps: [64, 230], rtt_ms: [60, 160], queue_ms: 800}
  wide: {rate_kbps: [2500, 7500], rtt_ms: [20, 80], queue_ms: 300}
  medium: {rate_kbps: [500, 2200], rtt_ms: [60, 160], queue_ms: 1000}
  satellite: {rate_kbps: [900, 2400], rtt_ms: [500, 650], queue_ms: 1000}
  rapid:
    rtt_ms: [40, 120]
    queue_ms: 1000
    schedule:
      - {duration: 400ms, rate_kbps: [2500, 5000]}
      - {duration: 300ms, rate_kbps: [100, 600]}
      - {duration: 650ms, rate_kbps: [800, 2000]}
  handover:
    rtt_ms: [30, 100]
    queue_ms: 500
    schedule:
      - {duration: 19s, rate_kbps: [10000, 40000]}
      - {duration: 800ms, rate_kbps: 0}
      - {duration: 9s, rate_kbps: [300, 1800]}
  fading:
    rtt_ms: [60, 250]
    queue_ms: 1000
    schedule:
      - {duration: 2300ms, rate_kbps: [1800, 3000]}
      - {duration: 1700ms, rate_kbps: [900, 1500]}
      - {duration: 2900ms, rate_kbps: [250, 700]}
      - {duration: 1400ms, rate_kbps: [900, 1500]}
viewers:
  - {name: slow, count: 100, matches: usual, link: slow, join_at: 2s, join_spread: 6s}
  - {name: very_slow, count: 100, matches: usual, link: very_slow, join_at: 2s, join_spread: 6s}
  - {name: satellite, count: 100, matches: usual, link: satellite, join_at: 2s, join_spread: 6s}
  - {name: rapid, count: 100, matches: usual, link: rapid, join_at: 2s, join_spread: 6s}
  - {name: handover, count: 100, matches: usual, link: handover, join_at: 2s, join_spread: 6s}
  - {name: fading, count: 100, matches: usual, link: fading, join_at: 2s, join_spread: 6s}
  - {name: low, count: 100, matches: low, link: narrow, join_at: 2s, join_spread: 6s}
  - {name: high, count: 100, matches: high, link: wide, join_at: 2s, join_spread: 6s}
  - {name: short_steady, count: 100, matches: short_gop, link: medium, join_at: 2s, join_spread: 6s}
  - {name: short_fading, count: 100, matches: short_gop, link: fading, join_at: 2s, join_spread: 6s}
  - {name: one_second, count: 100, matches: one_second_gop, link: very_slow, join_at: 2s, join_spread: 6s}
  - {name: long_steady, count: 100, matches: long_gop, link: slow, join_at: 2s, join_spread: 6s}
  - {name: long_fading, count: 100, matches: long_gop, link: fading, join_at: 2s, join_spread: 6s}
