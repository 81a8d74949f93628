# Viewers use the relays of their own site, and those of another once both are dead.
duration: 12s
cluster: {coordinators: 1, origins: 1, relays: 6, archives: 3, relay_cores: 1, sites: 3}
links:
  broadband: {rate_kbps: 20000, rtt_ms: [10, 50], queue_ms: 50}
matches:
  - {name: ranked, count: 4, bitrate_kbps: 300}
viewers:
  - {name: early, count: 18, matches: ranked, zipf_slices: 2, link: broadband, join_spread: 1s, leave_at: 5s}
  - {name: staying, count: 18, matches: ranked, link: broadband, join_spread: 1s}
  - {name: late, count: 9, matches: ranked, link: broadband, join_at: 7s}
faults:
  - {at: 6s, action: kill, target: "relay:1"}
  - {at: 6s, action: kill, target: "relay:4"}
  - {at: 6s, action: kill, target: "archive:1"}
expect:
  viewer_groups.early.other_site_frame_ratio: {max: 0}
  viewer_groups.staying.other_site_frame_ratio: {min: 0.1, max: 0.25}
  viewer_groups.late.other_site_frame_ratio: {min: 0.2, max: 0.45}
  viewer_groups.late.no_frame_count: {max: 0}
  match_groups.ranked.site_entry_count_peak: {min: 1}
  match_groups.ranked.saved_ratio: {min: 1}
