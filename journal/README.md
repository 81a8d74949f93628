# Design journal

Each entry records one design decision: the problem, the options that were tried with their measurements, and the wrong
guesses. An entry describes the code as it was when the entry was written, so its names and mechanisms may have changed
since. [The manual](../docs/architecture.md) describes the present. Start with the first entry of a group.

## Measurements and audits

- [Baseline](baseline.md)
- [Measurements of the first three versions](earlier-measurements.md)
- [What broke on many machines](scale.md)
- [The peak in 128 sites](peak.md)
- [Audit findings](audit.md)
- [What the capacity benchmark measures](capacity-benchmark.md)

## Choosing frames for weak links

- [Rewriting the scheduler with slack](scheduler-rewrite.md)
- [Which frames a weak link gets](weak-link-policy.md)
- [Backpressure from acknowledgements or from the kernel](acknowledgements-or-kernel-signals.md)
- [Chunked or whole frames](chunked-or-whole-frames.md)
- [Frame age without synchronized clocks](clock-bounds.md)
- [What a new connection knows about its link](connection-start.md)
- [Telling a delay from a slow link](delay-or-slow-link.md)
- [Deadlines from a proven rate](proven-capacity.md)
- [Which keyframes a link can carry](large-keyframes.md)
- [A burst is not a rate](token-buckets.md)
- [Driving TCP on weak links](driving-tcp.md)
- [Pacing before the first overflow](early-pacing.md)
- [Late frames on weak links](late-frames.md)
- [Cubic or bbr on the shaped links](congestion-control.md)
- [Resetting or keeping a stalled connection](stalled-connections.md)

## Relay speed

- [Event loops or goroutines](event-loops.md)
- [A planned write schedule, and what limits a relay core](write-schedule.md)
- [Which frames are the oldest on a full relay](oldest-frames.md)
- [What consumes the margin of `main_job`](main-job-margin.md)
- [Frames per write against latency](coalescing.md)
- [Viewers per core with real round trips](wan-capacity.md)
- [The cost of admitting a viewer](tls-handshakes.md)
- [Making `wide_tree` tolerate a slower machine](wide-tree.md)
- [Optimizations that were removed](removed-optimizations.md)

## Overload

- [One overload controller](overload-controller.md)
- [Serving an overloaded core in admission order](admission-order.md)
- [Telling a policer from viewers' own links](policer-detection.md)
- [Admission and handshake pacing](admission.md)
- [One admission queue](admission-queue.md)
- [Node utilization](node-utilization.md)
- [A relay whose network or host is saturated](saturated-relays.md)
- [A cluster that stays overloaded](cluster-overload.md)
- [A join storm at the coordinators](coordinator-overload.md)
- [When an origin refuses a match](origin-admission.md)
- [Budgets that follow the memory limit](memory-limits.md)

## Failover

- [Failover without loss or duplicates](failover.md)
- [The standby connection](standby.md)
- [When the standby is silent too](silent-standby.md)
- [A failover in a viewer's first seconds](joiner-failover.md)
- [8,000 viewers at once](reconnection-storm.md)
- [The publisher's standby on a lossy uplink](publisher-standby.md)

## Joins and placement

- [Answering joins on relays](joins-on-relays.md)
- [Placing viewers](placement.md)
- [Keeping parents when relays come and go](stable-trees.md)

## Encoders and origins

- [Keyframe requests: a byte budget on top of the 500 ms limit](keyframe-requests.md)
- [Bitrate control: count unknown viewers against a change, and probe in small steps](bitrate-control.md)
- [Encoders on slow uplinks](encoder-uplinks.md)
- [Senders that crash or hang](stalled-encoders.md)
- [The cost of a small frame between encoder and archive](origin-cost.md)
- [Publishing what a player shows of a file](input-containers.md)
- [Pacing and parsing the input of `tuvalo publish`](input-pacing.md)

## Coordinators and matches

- [Match life cycle](match-life-cycle.md)
- [An End that no coordinator has heard of](match-end.md)
- [A coordinator that returns with an old or empty disk](coordinator-rejoin.md)
- [Rebuilding and bounding the coordinators' records](catalog-rebuild.md)
- [Acting on a record that may be stale](stale-records.md)

## Archive

- [Archive storage: shared segments with a checkpointed index](archive-storage.md)
- [Archive replication: what a node may vote on and deny](archive-replication.md)
- [Archive operations: replacing nodes, match keys, damage and retention](archive-operations.md)
- [Archive nodes for a match that began without them](archive-adoption.md)
- [Archive under power loss on separate machines](archive-power-loss.md)
- [Records that a disk has lost without a trace](lost-records.md)
- [Slow origins and slow archive nodes](slow-saving.md)
- [A disk that another program has filled](full-disk.md)

## Replay

- [Replay as segments from relays](replay-segments.md)
- [Playlists that strict players accept, and passes that end](replay-playlists.md)
- [Downloads that are slow, resumed or long](replay-downloads.md)
- [Giving replays only the remainder](replay-capacity.md)

## Browsers

- [Browser player](browser-player.md)
- [Player controls, pages and the npm package](player-controls-and-package.md)
- [Bundling the pages](page-bundles.md)
- [Browsers' delays after failed WebSockets](websocket-delays.md)
- [Ending a browser's broadcast during an outage](browser-publisher-end.md)

## Operations and security

- [Credentials](credentials.md)
- [Telling clusters without credentials apart](cluster-identity.md)
- [Cluster health and what viewers get](cluster-health.md)
- [The upgrade procedures](upgrade.md)
- [Rewriting the manual, and the duration of the tests](manual.md)
- [Shrinking the live path](live-path-size.md)

## Testing

- [The harness: isolation, encoder logs and clocks](harness.md)
- [Checking every frame of every viewer](load-generator.md)
- [A checker without exemptions for faults](strict-checker.md)
- [The simulated link, and checking it against the kernel](link-model.md)
- [One delay line for kernel links, uplinks and the WAN benchmark](delay-line.md)
- [Deterministic simulation](simulation.md)
- [Synthetic encoder: motion vectors instead of raw macroblocks](synthetic-encoder.md)
- [Real-time tests in CI](continuous-integration.md)
- [A first test run within five minutes](test-duration.md)
- [The loss of a site](site-loss.md)
- [Sites](sites.md)
