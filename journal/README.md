# Design journal

Each entry in `decisions/` records one design decision: the problem, the options that were tried with their measurements, and the wrong
guesses. It begins with its package and its status: `current`, `superseded`, `partly superseded`, `rejected`, or `findings` for a measurement or review.
`bugs/` has one entry for each bug ID. An entry describes the code as it was when the entry was written, so its names and details may have changed
since. [The manual](../docs/architecture.md) describes the present. Start with the first entry of a group.
The Python scripts that entries name are the testers' reproductions on real processes, and are not in this repository.

## Measurements and audits

- [Where the time goes](decisions/where-the-time-goes.md)
- [Baseline](decisions/baseline.md)
- [Measurements of the first three versions](decisions/earlier-measurements.md)
- [What broke on many machines](decisions/scale.md)
- [Measuring a cluster with a long history](decisions/history-benchmark.md)
- [The peak in 128 sites](decisions/peak.md)
- [Audit findings](decisions/audit.md)
- [An independent check of the features for a final](decisions/final-features-check.md)
- [An independent check of release 1.0.0](decisions/release-check.md)
- [What the capacity benchmark measures](decisions/capacity-benchmark.md)
- [The capacity of 1.0.0](decisions/release-measurements.md)
- [The checks of 1.1.0](decisions/checks-of-1.1.0.md)

## Choosing frames for weak links

- [Rewriting the scheduler with slack](decisions/scheduler-rewrite.md)
- [Which frames a weak link gets](decisions/weak-link-policy.md)
- [A third temporal layer](decisions/third-layer.md)
- [Backpressure from acknowledgements or from the kernel](decisions/acknowledgements-or-kernel-signals.md)
- [Chunked or whole frames](decisions/chunked-or-whole-frames.md)
- [One sequence space for all tracks](decisions/track-sequences.md)
- [Sending audio beside video](decisions/audio-delivery.md)
- [Sound in a sudden slowdown](decisions/sudden-slowdown.md)
- [Frame age without synchronized clocks](decisions/clock-bounds.md)
- [What a new connection knows about its link](decisions/connection-start.md)
- [Telling a delay from a slow link](decisions/delay-or-slow-link.md)
- [Deadlines from a proven rate](decisions/proven-capacity.md)
- [Which keyframes a link can carry](decisions/large-keyframes.md)
- [A burst is not a rate](decisions/token-buckets.md)
- [Driving TCP on weak links](decisions/driving-tcp.md)
- [Pacing before the first overflow](decisions/early-pacing.md)
- [Late frames on weak links](decisions/late-frames.md)
- [Cubic or bbr on the shaped links](decisions/congestion-control.md)
- [Resetting or keeping a stalled connection](decisions/stalled-connections.md)

## Relay speed

- [Event loops or goroutines](decisions/event-loops.md)
- [A planned write schedule, and what limits a relay core](decisions/write-schedule.md)
- [Sealing TLS records with VAES](decisions/record-sealer.md)
- [Dropping superseded TCP acknowledgements](decisions/acknowledgement-filter.md)
- [What the kernel spends on a viewer](decisions/kernel-time.md)
- [More viewers per relay core](decisions/relay-levers.md)
- [Which frames are the oldest on a full relay](decisions/oldest-frames.md)
- [Why the fast viewers' p99 failed on relays with idle time](decisions/frame-age-tail.md)
- [What consumes the margin of `main_job`](decisions/main-job-margin.md)
- [Frames per write against latency](decisions/coalescing.md)
- [Viewers per core with real round trips](decisions/wan-capacity.md)
- [The cost of admitting a viewer](decisions/tls-handshakes.md)
- [Making `wide_tree` tolerate a slower machine](decisions/wide-tree.md)
- [Why lossy viewers are expensive](decisions/lossy-viewers.md)
- [Why the last hop stays on TCP](decisions/webtransport.md)
- [Optimizations that were removed](decisions/removed-optimizations.md)

## Overload

- [One overload controller](decisions/overload-controller.md)
- [Serving an overloaded core in admission order](decisions/admission-order.md)
- [Telling a policer from viewers' own links](decisions/policer-detection.md)
- [Admission and handshake pacing](decisions/admission.md)
- [Reserving what a viewer can come to need](decisions/peak-reservations.md)
- [One admission queue](decisions/admission-queue.md)
- [Node utilization](decisions/node-utilization.md)
- [A relay whose network or host is saturated](decisions/saturated-relays.md)
- [A cluster that stays overloaded](decisions/cluster-overload.md)
- [A join storm at the coordinators](decisions/coordinator-overload.md)
- [When an origin refuses a match](decisions/origin-admission.md)
- [Budgets that follow the memory limit](decisions/memory-limits.md)

## Failover

- [Failover without loss or duplicates](decisions/failover.md)
- [The standby connection](decisions/standby.md)
- [When the standby is silent too](decisions/silent-standby.md)
- [A failover in a viewer's first seconds](decisions/joiner-failover.md)
- [Joining in one connection](decisions/join-in-one-connection.md)
- [First pictures and keyframes on slow links](decisions/slow-joiners.md)
- [More frames for phones](decisions/phones-efficiency.md)
- [8,000 viewers at once](decisions/reconnection-storm.md)
- [The publisher's standby on a lossy uplink](decisions/publisher-standby.md)

## Joins and placement

- [Answering joins on relays](decisions/joins-on-relays.md)
- [Placing viewers](decisions/placement.md)
- [Keeping parents when relays come and go](decisions/stable-trees.md)
- [Standbys and health when relays come and go](decisions/relays-come-and-go.md)
- [Ten times the matches and relays](decisions/breadth.md)

## Encoders and origins

- [Keyframe requests: a byte budget on top of the 500 ms limit](decisions/keyframe-requests.md)
- [Bitrate control: count unknown viewers against a change, and probe in small steps](decisions/bitrate-control.md)
- [Encoders on slow uplinks](decisions/encoder-uplinks.md)
- [A relay on a host that withholds CPU time](decisions/stalling-relay.md)
- [A site whose only machine stalls](decisions/stalling-site.md)
- [Senders that crash or hang](decisions/stalled-encoders.md)
- [The cost of a small frame between encoder and archive](decisions/origin-cost.md)
- [Publishing what a player shows of a file](decisions/input-containers.md)
- [Pacing and parsing the input of `tuvalo publish`](decisions/input-pacing.md)

## Coordinators and matches

- [Match life cycle](decisions/match-life-cycle.md)
- [An End that no coordinator has heard of](decisions/match-end.md)
- [A coordinator that returns with an old or empty disk](decisions/coordinator-rejoin.md)
- [Rebuilding and bounding the coordinators' records](decisions/catalog-rebuild.md)
- [Finished matches cost nothing until they differ](decisions/match-index.md)
- [Acting on a record that may be stale](decisions/stale-records.md)

## Archive

- [Archive storage: shared segments with a checkpointed index](decisions/archive-storage.md)
- [Archive replication: what a node may vote on and deny](decisions/archive-replication.md)
- [Archive operations: replacing nodes, match keys, damage and retention](decisions/archive-operations.md)
- [Archive nodes for a match that began without them](decisions/archive-adoption.md)
- [Archive under power loss on separate machines](decisions/archive-power-loss.md)
- [Records that a disk has lost without a trace](decisions/lost-records.md)
- [Slow origins and slow archive nodes](decisions/slow-saving.md)
- [Hosts that withhold CPU time](decisions/stalling-hosts.md)
- [A slow path between an encoder and its origin](decisions/slow-path-to-an-origin.md)
- [A disk that another program has filled](decisions/full-disk.md)
- [One procedure for every change of a recording](decisions/ledger-procedure.md)
- [Match records are compressed in etcd](decisions/record-compression.md)
- [Origins and relays under ledgers](decisions/ledger-readers.md)
- [Recordings in an object store](decisions/object-store.md)
- [When the bucket is asked, and when its answer counts](decisions/bucket-answers.md)
- [The archive node's side of ledgers](decisions/ledger-storage.md)
- [Ledgers, and one decision on each recording](decisions/ledgers.md)
- [Checking recorded histories after ledgers and audio](decisions/ledger-record-check.md)
- [A review of ledgers, and of the bugs that have no fix](decisions/ledger-review.md)
- [The remaining cases of ledgers](decisions/ledger-remainders.md)
- [One match record](decisions/match-record.md)
- [Answers of a coordinator without a quorum](decisions/stale-answers.md)
- [The last segment of an interrupted match](decisions/provisional-segments.md)
- [An unanswered copy is unknown](decisions/unanswered-copies.md)
- [An audit of the tests that ledgers have changed](decisions/ledger-test-audit.md)
- [Are the tests of 1.0.0 as strict as those of 0.5.0?](decisions/changed-tests.md)

## Replay

- [Replay as segments from relays](decisions/replay-segments.md)
- [Playlists that strict players accept, and passes that end](decisions/replay-playlists.md)
- [Declaring the formats that the frames have](decisions/export-metadata.md)
- [Sound and B-frames in HLS and MP4](decisions/export-sound.md)
- [Downloads from Firefox, and the player in other pages](decisions/pages-and-embedding.md)
- [An independent check of the player, the pages and WebM](decisions/browser-check.md)
- [An independent check of sound and B-frames](decisions/sound-check.md)
- [Downloads that are slow, resumed or long](decisions/replay-downloads.md)
- [Giving replays only the remainder](decisions/replay-capacity.md)

## Tracks and media

- [A spectator delay that reads no wall clock](decisions/spectator-delay.md)
- [Who knows the times of a delayed match](decisions/delay-times.md)
- [Timed events without state in servers](decisions/timed-events.md)
- [The first OBS recipe lost frames and reported success](decisions/obs-recipe-too-slow.md)
- [One rule for an input's timestamps](decisions/timeline-rule.md)
- [Sound from files and pipes](decisions/input-audio.md)
- [B-frames from files and pipes](decisions/input-b-frames.md)
- [RTMP ingest](decisions/rtmp-ingest.md)
- [Plain RTMP with credentials](decisions/plain-rtmp-default.md)

## Browsers

- [Browser player](decisions/browser-player.md)
- [Player controls, pages and the npm package](decisions/player-controls-and-package.md)
- [Bundling the pages](decisions/page-bundles.md)
- [Browsers' delays after failed WebSockets](decisions/websocket-delays.md)
- [Ending a browser's broadcast during an outage](decisions/browser-publisher-end.md)
- [Codecs that stall, fail or are reclaimed](decisions/codec-supervision.md)
- [Sound in the browser](decisions/browser-sound.md)
- [The playout buffer](decisions/playout-buffer.md)

## Operations and security

- [Removing a viewer](decisions/revocation.md)
- [Credentials](decisions/credentials.md)
- [Telling clusters without credentials apart](decisions/cluster-identity.md)
- [Cluster health and what viewers get](decisions/cluster-health.md)
- [The upgrade procedures](decisions/upgrade.md)
- [Rewriting the manual, and the duration of the tests](decisions/manual.md)
- [Shrinking the live path](decisions/live-path-size.md)
- [One cluster version](decisions/cluster-version.md)
- [Deploying in containers, behind load balancers and proxies](decisions/container-deployment.md)

## Testing

- [The harness: isolation, encoder logs and clocks](decisions/harness.md)
- [Checking every frame of every viewer](decisions/load-generator.md)
- [A checker without exemptions for faults](decisions/strict-checker.md)
- [The simulated link, and checking it against the kernel](decisions/link-model.md)
- [One delay line for kernel links, uplinks and the WAN benchmark](decisions/delay-line.md)
- [Deterministic simulation](decisions/simulation.md)
- [Synthetic encoder: motion vectors instead of raw macroblocks](decisions/synthetic-encoder.md)
- [Real-time tests in CI](decisions/continuous-integration.md)
- [A first test run within five minutes](decisions/test-duration.md)
- [The loss of a site, and BP29 (narrowed)](decisions/site-loss.md)
- [Sites](decisions/sites.md)

## Bugs: lost data

- [LD1: a match was deleted while it was being saved](bugs/ld1-deletion-while-saving.md)
- [LD2: abandoned attempts ran after their call had returned](bugs/ld2-late-requests.md)
- [LD3: two broadcasts shared the key of a restored schedule](bugs/ld3-restored-schedule-key.md)
- [LD4: a restore deleted a recording](bugs/ld4-restore-deleted-recording.md)
- [LD5: stale records deleted recordings](bugs/ld5-stale-record-deletions.md)
- [LD6: a mix with 8af61b8 confirmed frames that no replay found](bugs/ld6-mixed-releases.md)
- [LD7: another cluster's origin confirmed frames](bugs/ld7-foreign-cluster.md)
- [LD8: the origin confirmed frames that a replay dropped or misordered](bugs/ld8-unchecked-frames.md)
- [A failed sync at start dropped a segment](bugs/ld9-failed-sync-at-start.md)
- [A seal after a loss hid the frames of a returned disk](bugs/ld10-seal-after-loss.md)
- [A restored node voted on a sealed epoch](bugs/ld11-restored-node-votes.md)
- [LD12: --force-new-cluster applied more than once](bugs/ld12-force-new-cluster-twice.md)
- [LD13: A coordinator on an old disk voted while a second one was down](bugs/ld13-restored-coordinator-votes.md)
- [LD14: /publish discarded unsaved frames](bugs/ld14-publish-page-discards-frames.md)
- [LD15: one node's retention flag deleted all copies](bugs/ld15-one-retention-flag.md)
- [LD16: a relay's abandoned requests ran later](bugs/ld16-forwarded-request-runs-later.md)
- [LD17: Coordinators missed the restore of an external etcd](bugs/ld17-external-etcd-restore.md)
- [Origins counted the votes of a replaced archive process](bugs/ld18-duplicate-archive-id.md)
- [Two clusters without credentials merged](bugs/ld19-shared-coordinator-address.md)
- [LD20: an empty backup replaced a good one](bugs/ld20-backup-replaced-good-file.md)
- [LD21: Frames behind a refused epoch start were stored](bugs/ld21-pipelined-frames-of-refused-grant.md)
- [LD22: After a restore, emptied nodes denied confirmed frames](bugs/ld22-restore-trusts-empty-disks.md)
- [LD23: A restore of the video denied saved frames](bugs/ld23-restore-denies-saved-frames.md)
- [LD24: `tuvalo keep` after a restore made empty disks deny frames](bugs/ld24-manifest-hides-empty-disk.md)
- [LD27: `remove-node` counted copies on nodes that it had just removed](bugs/ld27-removal-counted-removed-nodes.md)
- [LD28: a restored coordinator made retention delete a newer match first](bugs/ld28-restored-end-reorders-retention.md)
- [LD29: one wrong clock made retention delete a newer match first](bugs/ld29-wrong-clock-reorders-retention.md)
- [LD42: a number with a leading zero was read as octal](bugs/ld42-octal-flags.md)
- [LD43: A retiring node missed a new disk's claim](bugs/ld43-retiring-node-misses-claim.md)
- [LD44: An origin counted the votes of a removed archive node](bugs/ld44-removed-node-still-votes.md)
- [LD53: one host's wrong clock made retention delete new matches while another host was down](bugs/ld53-wrong-host-clock.md)
- [LD54: the correction of future ends backdated right ones, and retention deleted those matches](bugs/ld54-end-correction-backdated-matches.md)
- [LD58: A restored coordinator outvoted the newest log although all three ran](bugs/ld58-restored-coordinator-election.md)
- [LD70: After a coordinator's restart, a minority of fast clocks made retention delete new matches](bugs/ld70-forgotten-nodes-clock-majority.md)
- [LD71: A starting coordinator with a slow clock dated an end too early, and retention deleted the match](bugs/ld71-starting-coordinator-backdates-end.md)
- [LD72: A start trusted records that only the page cache held](bugs/ld72-start-trusts-the-page-cache.md)
- [LD80: A refused second call of the token source cancelled a renewal](bugs/ld80-refused-call-cancels-renewal.md)
- [LD81: Resent frames exceeded the rate limit, and the publisher lost its buffer](bugs/ld81-resends-exceed-rate-limit.md)
- [LD82: With very short GOPs, a publisher discarded its whole full buffer instead of saving it](bugs/ld82-discard-never-backfills.md)
- [LD100: a restore hid a moved recording, and retention then erased it](bugs/ld100-restore-hides-moved-match.md)
- [LD101: a graceful restart of the store deleted a match in its move](bugs/ld101-store-shutdown-deletes-moving-match.md)
- [LD102: a node that had missed a move hid the recording](bugs/ld102-stale-node-hides-moved-match.md)
- [LD103: `--retention-mib` deleted recordings that waited for the bucket](bugs/ld103-size-retention-deletes-backlog.md)
- [LD104: Damage to compacted frames was never repaired after a crash](bugs/ld104-damaged-compacted-frames.md)
- [LD105: A still picture with B-frames and sound lost the rest of its GOP](bugs/ld105-pause-among-b-frames.md)
- [LD106: A restarted encoder raced its own closed connection](bugs/ld106-reconnection-in-an-outage.md)
- [LD107: A stopped ingest node discarded its queue](bugs/ld107-stopped-ingest-node.md)
- [LD108: An empty NAL unit cost the rest of its GOP](bugs/ld108-empty-nal-unit.md)
- [LD109: Video timestamps far ahead of the audio's dropped all audio](bugs/ld109-video-clock-ahead.md)
- [LD110: A long task in the game dropped sound from the recording](bugs/ld110-long-task-drops-recorded-sound.md)
- [LD111: `finish()` succeeded although an event was never sent](bugs/ld111-event-without-picture.md)
- [LD300: the disks of a lost etcd aged its successor's matches](bugs/ld300-returned-etcd-ages-successors-matches.md)
- [LD301: a rollback of etcd during an outage deleted a played match](bugs/ld301-rollback-cancels-played-schedule.md)
- [LD302: an adoption expired the recordings of an upgraded cluster at once](bugs/ld302-adoption-expires-old-format.md)
- [LD321: A closed connection lost the race to its encoder's next one on another node](bugs/ld321-closed-stream-on-another-node.md)
- [LD362: An origin that was cut from the coordinators kept a sending match interrupted and unsaved](bugs/ld362-cut-origin-keeps-match-interrupted.md)
- [LD366: An origin that the coordinators had added to a delayed match hid its encoder](bugs/ld366-added-origin-hides-encoder.md)
- [LD367: A live input at a low frame rate with early audio loses a GOP after congestion](bugs/ld367-early-audio-costs-a-gop.md)

## Bugs: security

- [SEC1: A relay's key deleted recordings through the cluster's time](bugs/sec1-relay-clocks.md)
- [SEC2: A relay's certificate replaced archive nodes and read recordings](bugs/sec2-relay-access.md)
- [SEC3: A replay URL reached the live edge after its token had expired](bugs/sec3-replay-url-lifetime.md)
- [SEC4: Callers did not check a server's role](bugs/sec4-server-roles.md)
- [Matches with many gaps stopped the repair of others](bugs/sec5-gaps-stop-repair.md)
- [SEC6: timestamps in milliseconds made a relay refuse other matches](bugs/sec6-timestamps-in-milliseconds.md)
- [SEC7: Unlisted claims changed a token's meaning](bugs/sec7-token-claims.md)
- [SEC8: The nginx example logged signed URLs, and waited 60 s for a paused relay](bugs/sec8-nginx-example-logs-urls.md)
- [SEC10: The nginx example logged signed URLs when its cache disk failed](bugs/sec10-nginx-logs-urls-at-crit.md)
- [SEC20: A spectator's ticket changed at the moment of `tuvalo end`](bugs/sec20-ticket-reveals-delayed-end.md)
- [SEC21: A delayed schedule was confirmed with one copy or none](bugs/sec21-delayed-schedule-without-quorum.md)
- [SEC22: One audio message retained 56 MB of warnings](bugs/sec22-unbounded-warnings.md)
- [SEC23: A running viewer ignored a new token](bugs/sec23-running-viewer-ignores-new-token.md)
- [SEC360: A coordinator that had missed a revocation gave the viewer access again](bugs/sec360-revocation-missed-by-a-coordinator.md)
- [SEC364: After a false interruption, spectators replayed frames before their release](bugs/sec364-false-interruption-releases-frames.md)
- [SEC365: After a takeover in a partition, spectators got the replaced encoder's frames early](bugs/sec365-replaced-encoder-frames-released-early.md)

## Bugs: wrong answers

- [A damaged index gave short MP4 files with status 200](bugs/wa1-damaged-index-manifest.md)
- [A replica that stopped storing a live match counted as complete](bugs/wa2-stalled-replica.md)
- [WA3: A relay failover turned a failed replay into a success](bugs/wa3-replay-failover-hides-loss.md)
- [WA4: The browser's replay forgot lost frames](bugs/wa4-browser-replay-forgets-loss.md)
- [An old disk with some of the lost frames cleared `data_loss`](bugs/wa5-partial-old-disk.md)
- [Emptied nodes denied frames after a loss of the coordinator](bugs/wa6-emptied-nodes-deny.md)
- [Damage to the last commit left no loss record](bugs/wa7-damaged-last-commit.md)
- [WA8: an isolated coordinator answered unknown_match](bugs/wa8-isolated-coordinator-refusal.md)
- [WA9: a confirmed End was not final](bugs/wa9-end-not-final.md)
- [WA10: Ordinary inputs were misread](bugs/wa10-misread-inputs.md)
- [WA11: A lost H.264 frame went unnoticed](bugs/wa11-lost-h264-frame.md)
- [WA12: Repeated timestamps stretched a recording](bugs/wa12-repeated-timestamps.md)
- [WA13: a crashed sender ended its match, and a hung one blocked its replacement](bugs/wa13-crashed-or-hung-sender.md)
- [WA14: A failed download looked complete through nginx](bugs/wa14-download-over-http10.md)
- [One bad bit made another match fail with `data_loss`](bugs/wa15-bad-bit-marks-other-match.md)
- [An unused grant at a cluster's first start read as a loss](bugs/wa16-unused-first-grant.md)
- [A node lost during a decommission gave a false `data_loss`](bugs/wa17-node-loss-during-decommission.md)
- [WA18: A live MP4 file and playlists changed between requests](bugs/wa18-live-files-change.md)
- [WA19: Unsaved frames were listed and counted](bugs/wa19-unsaved-frames-listed.md)
- [WA20: Relays listed different last segments](bugs/wa20-last-segment-differs.md)
- [WA21: one request ID got different answers](bugs/wa21-overlapping-publish-requests.md)
- [WA22: a failed end request stopped the encoder](bugs/wa22-failed-end-request.md)
- [WA23: a match that was live again ended its new viewers](bugs/wa23-revived-match-ends-viewers.md)
- [WA24: A partitioned relay served a deleted match](bugs/wa24-deleted-match-in-partition.md)
- [WA25: A download continued after its match was deleted](bugs/wa25-download-after-deletion.md)
- [WA26: a deleted match could return](bugs/wa26-single-tombstone.md)
- [Damage to every copy gave `unavailable` once for each frame](bugs/wa27-damage-to-every-copy.md)
- [WA28: `drain` reported a running node as drained](bugs/wa28-unconfirmed-drain.md)
- [WA29: Concurrent removals left two archive nodes](bugs/wa29-concurrent-removals.md)
- [WA30: The status omitted a dead coordinator](bugs/wa30-unheard-coordinator.md)
- [WA31: The status reported a false outage, or health while every viewer was frozen](bugs/wa31-false-health.md)
- [WA32: a restore repeated webhooks](bugs/wa32-restored-webhooks.md)
- [WA33: match.saved followed a deletion](bugs/wa33-saved-after-deletion.md)
- [WA34: publishers said that saving had resumed during an outage](bugs/wa34-false-saving-resumed.md)
- [WA35: with one origin down, relays reported a silent match as starved](bugs/wa35-starved-with-one-origin-down.md)
- [WA36: recording.mp4 refused a range between two epochs](bugs/wa36-mp4-range-between-epochs.md)
- [WA37: a binary request ID was not idempotent](bugs/wa37-binary-request-id.md)
- [WA38: Pages gave wrong information](bugs/wa38-pages-mislead.md)
- [WA39: A returning node changed a finished recording](bugs/wa39-returning-node-fills-gap.md)
- [A restored coordinator chose archive nodes that no longer existed](bugs/wa40-restored-coordinator-picks-old-nodes.md)
- [WA41: An interrupted match's MP4 file lacked its last GOP](bugs/wa41-interrupted-mp4-lacks-last-gop.md)
- [WA42: A live match's MP4 file and playlist stopped at a final gap](bugs/wa42-live-mp4-stops-at-gap.md)
- [WA43: A signed URL refused frames from before its limit](bugs/wa43-signed-url-refuses-last-gop.md)
- [WA44: MP4 output applied the first epoch's rotation to all](bugs/wa44-mp4-ignores-later-rotation.md)
- [WA45: A seek landed before a long pause](bugs/wa45-seek-after-pause.md)
- [WA46: a relay answered from a stale snapshot](bugs/wa46-stale-snapshot.md)
- [WA47: The Download button gave a truncated file](bugs/wa47-download-button-truncates.md)
- [WA48: A live match got an empty, ended playlist](bugs/wa48-live-playlist-ends-empty.md)
- [WA49: a hung encoder on a lossy uplink blocked its replacement](bugs/wa49-hung-encoder-on-lossy-uplink.md)
- [WA50: One relay refused a segment that another listed](bugs/wa50-interrupted-segment-refused.md)
- [WA51: A download that was resumed across the upgrade was corrupt](bugs/wa51-download-across-upgrade.md)
- [WA52: a restart ended the wait for a scheduled match](bugs/wa52-restart-ended-waiting.md)
- [Nodes that returned to an earlier directory hid a loss](bugs/wa53-earlier-directory.md)
- [Restoring video made an interrupted recording fail](bugs/wa54-video-restore.md)
- [WA55: removals lost the tombstones of a deleted match](bugs/wa55-tombstones-of-removed-nodes.md)
- [WA56: ending a match with an alias did nothing](bugs/wa56-end-of-alias.md)
- [WA57: Archive crashes made a signed URL refuse earlier frames](bugs/wa57-crash-revokes-signed-url.md)
- [WA58: Video after stopped timestamps was recorded too fast](bugs/wa58-stopped-timestamps.md)
- [`drain` took missed heartbeats for an exit](bugs/wa59-drain-of-silent-node.md)
- [WA60: One isolated coordinator postponed a change of color space](bugs/wa60-isolated-coordinator-postpones-change.md)
- [WA61: An absent segment file counted as a copy until a scrub](bugs/wa61-absent-segment-counts-as-copy.md)
- [WA62: The highest sequence and timestamp were accepted](bugs/wa62-highest-sequence-and-timestamp.md)
- [WA63: H.264 frames without start codes became empty MP4 samples](bugs/wa63-h264-without-start-codes.md)
- [WA64: A replay that raced a deletion started at frame 1](bugs/wa64-replay-start-after-deletion.md)
- [WA65: A full disk stored the End before its frames](bugs/wa65-end-before-frames.md)
- [WA66: The loss of an unconfirmed End gave `data_loss`](bugs/wa66-unconfirmed-end-false-loss.md)
- [WA67: The seal of a gap refused a repeated End](bugs/wa67-gap-seal-refuses-end.md)
- [WA68: A node voted into a removed segment](bugs/wa68-removed-open-segment.md)
- [WA69: A second restart hid a rollback](bugs/wa69-second-restart-hides-rollback.md)
- [WA70: A rebuilt index hid an absent segment](bugs/wa70-rebuilt-index-hides-absent-segment.md)
- [WA75: Bursts that arrived in parts stretched a recording](bugs/wa75-split-bursts.md)
- [WA76: The MP4 file of a stalled match lacked its last GOP](bugs/wa76-stalled-movie.md)
- [WA77: The Download button omitted everything after an open gap](bugs/wa77-download-before-open-gap.md)
- [WA78: A VP9 MP4 showed later epochs in the first one's color space](bugs/wa78-vp9-color-space-in-mp4.md)
- [WA79: One dropped frame compressed the repeats after it](bugs/wa79-stopped-clock-after-irregular-step.md)
- [WA80: A stopped clock shortens an input with a low frame rate](bugs/wa80-stopped-clock-at-low-frame-rate.md)
- [WA81: A crash hid the removal of the open segment](bugs/wa81-crash-hides-removed-segment.md)
- [WA82: An epoch that was closed during an archive outage was never sealed](bugs/wa82-epoch-never-sealed.md)
- [WA83: An unfinished match's MP4 file changed with its state](bugs/wa83-movie-depends-on-state.md)
- [WA84: An unconfirmed End made a relay serve a live match as finished](bugs/wa84-unconfirmed-end-completes-listing.md)
- [WA85: `match.saved` counted too few missing frames](bugs/wa85-missing-frame-count.md)
- [WA86: A stale origin's backlog ended a loss](bugs/wa86-stale-origin-bounds-loss.md)
- [WA87: `tuvalo end` succeeded with its End on one disk](bugs/wa87-end-confirmed-with-one-copy.md)
- [WA88: `drain` reported a coordinator as drained while it still ran](bugs/wa88-coordinator-drained-early.md)
- [WA89: Ending an interrupted match sent no `match.ended` or `match.saved`](bugs/wa89-import-dropped-end-webhooks.md)
- [WA93: One wrong timestamp lengthened a recording](bugs/wa93-timestamp-spike.md)
- [WA94: The browser's replay could poll its timeline twice](bugs/wa94-second-timeline-poller.md)
- [WA95: Matches that Firefox published had wrong colors](bugs/wa95-firefox-publisher-colors.md)
- [WA96: A still picture before bursts stretched a recording](bugs/wa96-still-start-stretches-bursts.md)
- [WA97: Two names of one color space prevented an MP4 file](bugs/wa97-equivalent-color-spaces.md)
- [WA98: A stopped clock changes the duration of an irregular input](bugs/wa98-stopped-clock-with-bursts.md)
- [WA99: A returning node can fill a listed gap of a live epoch](bugs/wa99-returning-node-fills-live-gap.md)
- [WA100: resources disagree after a gap of one T1 frame](bugs/wa100-t1-gap-differs-between-resources.md)
- [WA101: a growing MP4 file has a hole at each pause in Firefox](bugs/wa101-growing-movie-has-holes.md)
- [WA109: `drain` reported a node that had crashed and restarted as drained](bugs/wa109-drain-reports-a-crash.md)
- [WA115: `match.saved` was sent for a recording with lost frames](bugs/wa115-saved-webhook-despite-loss.md)
- [WA116: A replaced archive process proved the absence of frames](bugs/wa116-replaced-process-proves-absence.md)
- [WA117: Restored nodes that started late denied saved frames](bugs/wa117-staggered-restore-denies-frames.md)
- [WA118: After a restore, a running encoder's confirmed frames counted as never saved](bugs/wa118-encoder-outlives-restore.md)
- [WA119: A live match's MP4 file came from an earlier listing](bugs/wa119-movie-of-earlier-listing.md)
- [WA120: A node that had left a match confirmed that it still existed](bugs/wa120-retired-node-confirms-match.md)
- [WA121: A delayed seal can withdraw replayed frames](bugs/wa121-delayed-seal-lowers-limit.md)
- [WA122: A relay cached an emptied node's list of keyframes](bugs/wa122-empty-keyframe-list-cached.md)
- [WA123: `save_error` was set while a retiring node kept saving](bugs/wa123-false-save-error-during-replacement.md)
- [WA124: A gap in a backup of `3c65ee8` can read as a loss](bugs/wa124-earlier-backup-gap-reads-as-loss.md)
- [WA125: HLS players omitted the frames after a long pause](bugs/wa125-hls-omits-frames-after-pause.md)
- [WA126: `--end-at-eof` left the match live after a cut within a `moof` box](bugs/wa126-cut-in-moof.md)
- [WA127: One hung call of the token source stopped a Go publisher's renewals](bugs/wa127-hung-token-call.md)
- [WA128: A replay in the browser skipped undecodable GOPs and reported its end](bugs/wa128-replay-ends-without-pictures.md)
- [WA136: removing an unfinished replacement let one lost disk cause a false `data_loss`](bugs/wa136-removed-replacement.md)
- [WA137: a restore did not return `starts_at` of a match that had started](bugs/wa137-restore-dropped-starts-at.md)
- [WA138: matches with a confirmed End were reported as interrupted after a full etcd recovered](bugs/wa138-interrupted-after-full-etcd.md)
- [WA145: A proxy's redirect or page counted as the success of a change](bugs/wa145-proxy-answer-as-success.md)
- [WA146: No alert fired for a node that was cut from the coordinators](bugs/wa146-no-alert-for-cut-node.md)
- [WA147: A rebuild gave a schedule's ID to its older recording](bugs/wa147-rebuild-chooses-older-broadcast.md)
- [WA148: A viewer got two broadcasts as one stream](bugs/wa148-two-broadcasts-in-one-stream.md)
- [WA149: VP8 from a canvas showed translucent pixels at full intensity](bugs/wa149-vp8-translucent-pixels.md)
- [WA159: A slow live pipe whose clock stopped was recorded too short](bugs/wa159-slow-pipe-in-batches.md)
- [WA160: A schedule that had just started answered 404 at a relay](bugs/wa160-started-schedule-is-unknown.md)
- [WA161: Two rebuilt indexes gave a resumed match a false `data_loss`](bugs/wa161-rebuilt-indexes-false-loss.md)
- [WA162: A match that resumes before two indexes are rebuilt gets a false `data_loss`](bugs/wa162-match-resumes-before-rebuild.md)
- [WA163: After a rollback of etcd, a new waiting viewer was told that the match has ended](bugs/wa163-waiting-viewer-after-a-rollback.md)
- [WA170: An origin reported slow saving while a predecessor completed the quorum](bugs/wa170-false-slow-saving-during-replacement.md)
- [WA171: A range of `recording.mp4` omitted the frames of a restarted encoder](bugs/wa171-estimated-end-overlaps-later-frames.md)
- [WA172: A seek in the web player could end in the previous epoch](bugs/wa172-seek-uses-estimated-end.md)
- [WA173: The manual was wrong about a video restore after a decommission](bugs/wa173-restore-after-decommission.md)
- [WA175: A restore scheduled a deleted match again while archive nodes were slow](bugs/wa175-restore-without-answers.md)
- [WA176: A restore returned a `starts_at` that had been cleared](bugs/wa176-restore-of-a-cleared-start.md)
- [WA177: `tuvalo restore` printed wrong counts for coordinators of `3c65ee8`](bugs/wa177-restore-counts-of-old-coordinators.md)
- [WA178: A restore schedules a deleted match again while archive nodes are down](bugs/wa178-restore-while-archives-are-down.md)
- [WA179: A backup from after a rebuild made `starts_at` unrestorable](bugs/wa179-newer-backup-blocks-starts-at.md)
- [WA180: `tuvalo drain` reported a running node as drained](bugs/wa180-drain-awaits-previous-process.md)
- [WA185: A canvas that Firefox protects from fingerprinting was published as noise](bugs/wa185-protected-canvas.md)
- [WA186: `too_slow` hid an interruption](bugs/wa186-too-slow-hides-interruption.md)
- [WA187: The second of two fragmented MP4 files in one input was not read](bugs/wa187-concatenated-fragmented-mp4.md)
- [WA188: An input that ends within a frame can publish a broken last picture](bugs/wa188-input-ends-within-a-frame.md)
- [WA195: A proxy's JSON answer counted as a success](bugs/wa195-json-of-a-proxy.md)
- [WA196: An archive node whose disk hung reported no disk error](bugs/wa196-hung-disk-looks-healthy.md)
- [WA197: A coordinator that was cut off confirmed a drain, which stopped the node when the partition ended](bugs/wa197-isolated-coordinator-accepts-drain.md)
- [WA198: A replay that waited for a download reported `playing`](bugs/wa198-frozen-replay-reports-playing.md)
- [WA199: Restored copies with their indexes omitted saved frames without an error](bugs/wa199-restored-indexes-omit-frames.md)
- [WA200: A replacement and its predecessor count as two copies of a listed frame](bugs/wa200-replacement-counts-twice.md)
- [WA201: The loss record of a repaired frame prevents the seal of a gap](bugs/wa201-repaired-frame-prevents-gap-seal.md)
- [WA202: A relay kept its listing after the loss of all disks](bugs/wa202-listing-outlives-all-disks.md)
- [WA203: Only the first of several unfragmented MP4 files was published](bugs/wa203-concatenated-plain-mp4.md)
- [WA204: After a second loss of etcd, an older backup cannot add `starts_at`](bugs/wa204-restored-rebuilt-record.md)
- [WA205: A rebuilt broadcast lost the title of its schedule](bugs/wa205-rebuilt-broadcast-lacks-title.md)
- [WA206: Retention in the bucket counted from the uptime of a lost etcd](bugs/wa206-uptime-of-a-lost-etcd.md)
- [WA207: After a rollback of etcd, a deleted match was described as ended](bugs/wa207-deleted-match-after-a-rollback.md)
- [WA250: an empty list proved that a match did not exist](bugs/wa250-empty-list-denies-match.md)
- [WA251: a paused coordinator started a moved match again](bugs/wa251-late-start-reopens-moved-match.md)
- [WA252: coordinators without `--object-store` denied moved matches](bugs/wa252-flag-rollout-hides-matches.md)
- [WA253: Read errors of two seconds reported an intact match as lost](bugs/wa253-transient-read-error.md)
- [WA254: A range succeeded without saved pictures if the audio led](bugs/wa254-range-without-lagging-track.md)
- [WA255: A range omitted audio that was published before its keyframe](bugs/wa255-range-omits-leading-audio.md)
- [WA256: A backup by the previous program marked intact live matches as lost](bugs/wa256-backup-by-old-program.md)
- [WA257: A download from a signed URL of `3c65ee8` was corrupt after the upgrade](bugs/wa257-signed-url-across-upgrade.md)
- [WA258: A restore of video sent an unmarked interruption for an ended match](bugs/wa258-unmarked-interruption-after-video-restore.md)
- [WA259: After each archive node had restarted, a spectator's replay succeeded with no frame](bugs/wa259-empty-delayed-replay.md)
- [WA260: Spectators were shown frames that were 7 s too old](bugs/wa260-old-delayed-frames.md)
- [WA261: `tuvalo end` made an interrupted match live again for spectators](bugs/wa261-ended-interruption-turns-live.md)
- [WA262: Pictures dropped in congestion left the sound late](bugs/wa262-dropped-pictures.md)
- [WA263: Viewers stayed 8 s behind after an uplink had recovered](bugs/wa263-recovered-uplink.md)
- [WA264: HLS presented pictures 12 s late after a pause with B-frames](bugs/wa264-hls-pause-with-b-frames.md)
- [WA265: Concatenated MPEG-TS ended 4 s out of sync](bugs/wa265-concatenated-transport-streams.md)
- [WA266: WebM lost the aspect ratio](bugs/wa266-webm-aspect-ratio.md)
- [WA267: Each slice in its own message became a frame](bugs/wa267-slices-in-separate-messages.md)
- [WA268: ADTS headers reached the exports](bugs/wa268-adts-headers.md)
- [WA269: After one late heartbeat, crashed nodes stayed live for a minute](bugs/wa269-dead-nodes-stay-live.md)
- [WA270: A cut relay served an old playlist with status 200](bugs/wa270-cut-relay-serves-old-playlist.md)
- [WA271: A resumed coordinator issued unmarked tickets for ended matches](bugs/wa271-resumed-coordinator-issues-old-tickets.md)
- [WA272: A relay that failed to restart counted as healthy, so an upgrade stopped them all](bugs/wa272-failed-restart-counts-as-healthy.md)
- [WA273: A relay that was not upgraded is missing from the status](bugs/wa273-forgotten-relay-is-missing.md)
- [WA274: The pages misstated a spectator delay](bugs/wa274-pages-misstate-delay.md)
- [WA275: Searches ignored the time range, and opened the wrong round](bugs/wa275-searches.md)
- [WA276: The cluster page reported an outage that was over](bugs/wa276-cluster-page-past-outage.md)
- [WA277: A live player ended with an old score](bugs/wa277-player-ends-with-old-score.md)
- [WA278: After a publisher's restart, an old event held back the new ones](bugs/wa278-old-event-holds-back-new-ones.md)
- [WA279: A replay lost the score after 1,024 events without a picture](bugs/wa279-full-timeline-drops-score.md)
- [WA280: With B-frames, a seek skipped a GOP's last picture](bugs/wa280-seek-skips-last-picture.md)
- [WA300: an upload stored an incomplete list of formats for good](bugs/wa300-upload-stores-partial-variant.md)
- [WA301: an adoption could give an ID of this cluster to another cluster's match](bugs/wa301-adoption-takes-own-id.md)
- [WA302: `tuvalo backup` reported lost data during an outage of the bucket](bugs/wa302-backup-reports-loss-in-outage.md)
- [WA313: An MP4 file lacked its last GOP while a new encoder had no frame yet](bugs/wa313-last-gop-before-an-empty-epoch.md)
- [WA330: A viewer that returns long after the end lacks the final events](bugs/wa330-disconnected-viewer-lacks-final-events.md)
- [WA360: Behind the nginx example, a resumed WebM download was damaged](bugs/wa360-cdn-cuts-an-ignored-range.md)
- [WA361: A WebM download that continued on a new ticket's URL was damaged](bugs/wa361-webm-continued-on-a-new-url.md)
- [WA362: An epoch started before the last picture of the previous one](bugs/wa362-epoch-before-last-picture.md)
- [WA363: `index.m3u8` omitted a later encoder's sound for up to 10 s](bugs/wa363-playlist-omits-later-sound.md)
- [WA364: a restore of video made the cluster's directory in the bucket foreign](bugs/wa364-video-restore-disowns-bucket.md)
- [WA369: An ingest node that could take no stream passed `/readyz`](bugs/wa369-unusable-ingest-is-ready.md)
- [WA371: Each write of a match's record restarted its abandon timeout](bugs/wa371-write-restarts-abandon-timeout.md)
- [WA372: A delayed match's playlist lost a segment when an encoder resumed it](bugs/wa372-resumption-shortens-playlist.md)
- [WA373: With a slow clock on one coordinator, a match ends before it starts](bugs/wa373-slow-clock-misdates-the-end.md)
- [WA374: Coordinators that were cut from the origins and the archive interrupted every match](bugs/wa374-cut-coordinators-interrupt-matches.md)
- [WA375: A second encoder replaced one that was saving, if the coordinators could not reach its origins](bugs/wa375-takeover-replaces-saving-encoder.md)
- [WA376: A removed archive node and a node with an expired certificate passed `/readyz`](bugs/wa376-readyz-of-unusable-nodes.md)
- [WA377: A second seek to the same time left a later score on screen](bugs/wa377-repeated-seek-emits-later-events.md)
- [WA380: The replay of a finished match could shrink before its decision](bugs/wa380-undecided-replay-has-unsaved-frames.md)
- [WA381: Video that catches up with its audio by dropping pictures stays out of sync](bugs/wa381-video-catches-up-out-of-sync.md)
- [WA382: A coordinator without `--object-store` describes a restored match by its outdated copies](bugs/wa382-outdated-copies-without-object-store.md)

## Bugs: crashes, hangs and outages

- [HG1: a delayed publisher never resumed after a stall](bugs/hg1-publisher-never-resumes.md)
- [HG2: joiners got no keyframe after one short GOP](bugs/hg2-no-keyframe-after-short-gop.md)
- [HG3: joiners got no keyframe from a delayed encoder](bugs/hg3-no-keyframe-with-encode-delay.md)
- [HG4: restarted roots were locked out of the origins](bugs/hg4-roots-locked-out.md)
- [HG5: an origin whose records did not reach the archive reported nothing](bugs/hg5-link-without-verdicts.md)
- [HG6: slow origins and archive nodes stopped saving without an alert](bugs/hg6-slow-saving.md)
- [One crash or hung disk during a decommission stopped saving](bugs/hg7-decommission-stops-saving.md)
- [HG8: A crash of a joining coordinator lost the quorum for good](bugs/hg8-second-member-crash.md)
- [HG9: retries made joins collapse](bugs/hg9-join-retries.md)
- [HG10: viewers got no End from an isolated coordinator](bugs/hg10-lookup-without-quorum.md)
- [HG11: A viewer failed over with an outdated route](bugs/hg11-outdated-route.md)
- [HG12: a relay without any source reported that it was healthy](bugs/hg12-healthy-without-source.md)
- [HG13: Slow downloads pinned memory](bugs/hg13-slow-downloads-pin-memory.md)
- [HG14: Segment loads were outside the memory budget](bugs/hg14-segment-loads-exceed-memory.md)
- [Compaction used up the reserve of a full disk](bugs/hg15-compaction-uses-reserve.md)
- [A node exited when the disk filled during a checkpoint](bugs/hg16-full-disk-during-checkpoint.md)
- [HG17: replays failed during an upgrade from 8af61b8](bugs/hg17-replays-in-mixed-releases.md)
- [HG18: An invalid node.pem broke etcd](bugs/hg18-etcd-certificate.md)
- [HG19: a restored epoch exhausted memory](bugs/hg19-restored-epoch.md)
- [HG20: `publish` conflicted with its own previous epoch](bugs/hg20-own-epoch-conflict.md)
- [HG21: A change of color space froze viewers during an outage](bugs/hg21-epoch-change-in-outage.md)
- [An epoch without frames made a complete copy unreplayable](bugs/hg22-empty-epoch.md)
- [A truncated, absent or unreadable index table was never rebuilt](bugs/hg23-index-never-rebuilt.md)
- [HG24: The Go client's replay did not leave a failing relay](bugs/hg24-go-replay-stays-on-relay.md)
- [HG25: The browser's replay froze on a partitioned relay](bugs/hg25-browser-replay-stays-on-relay.md)
- [HG26: A replay that was opened during an interruption ended early](bugs/hg26-replay-after-interruption.md)
- [HG27: One paused coordinator stopped a loaded player](bugs/hg27-player-needs-one-coordinator.md)
- [HG28: A stalled response hung the player and the publisher](bugs/hg28-stalled-response-body.md)
- [An unfinished match needs its third node after a restart of the other two](bugs/hg29-restart-without-third-node.md)
- [HG30: Commands ignored the first signal while a pipe blocked](bugs/hg30-blocked-pipes.md)
- [HG31: viewers froze when a new epoch started below their timestamps](bugs/hg31-timestamp-base-too-low.md)
- [HG32: joins delay grants at a coordinator (open)](bugs/hg32-grants-during-overload.md)
- [HG33: The documented token function never recovered from a hung request](bugs/hg33-token-snippet-hangs.md)
- [HG34: Two 503 answers disabled every relay in nginx](bugs/hg34-nginx-disables-relays.md)
- [HG35: one crash during a replacement stopped saving](bugs/hg35-predecessor-vote-dropped.md)
- [HG36: One slow archive node made replays fail](bugs/hg36-replay-stays-on-slow-archive.md)
- [HG37: a failover without coordinators used replaced archive nodes](bugs/hg37-standby-keeps-replaced-archives.md)
- [A match stopped when its two origins left one after the other](bugs/hg38-replacement-origin.md)
- [Both origins of a match were in one site](bugs/hg39-origins-in-one-site.md)
- [HG40: a polling encoder made end and keep fail](bugs/hg40-refusals-starved-changes.md)
- [HG41: A postponed change of color space held every keyframe](bugs/hg41-postponed-change-blocks.md)
- [HG45: A late answer let `publish` close its epoch during an outage](bugs/hg45-late-quorum-answer.md)
- [HG46: Relays could not forward to old coordinators with a public certificate](bugs/hg46-forwarding-with-public-certificate.md)
- [A second start that failed stopped the running archive node](bugs/hg47-failed-duplicate-start.md)
- [A relay failover needed a coordinator once a match had moved to an added origin](bugs/hg48-old-route-lacks-added-origin.md)
- [A grown cluster refused the grant of its own running match](bugs/hg49-learned-cluster-identity.md)
- [HG50: an old removal removed archive nodes that held newer matches](bugs/hg50-stale-removal-of-reused-id.md)
- [A dead process's delayed heartbeat stopped a restarted node](bugs/hg51-delayed-heartbeat.md)
- [HG52: `drain` timed out for a node that lists only some coordinators](bugs/hg52-drain-with-partial-coordinator-list.md)
- [HG53: After an outage, a distant publisher never applied a new color space](bugs/hg53-distant-publisher-keeps-color-space.md)
- [HG54: A node without its segment directory stayed ready](bugs/hg54-removed-segment-directory.md)
- [HG55: A full disk and a distant node stopped live playlists](bugs/hg55-lagging-node-stops-playlist.md)
- [HG58: A paused member of an external etcd stopped writes](bugs/hg58-external-etcd-member-fault.md)
- [HG59: A match with two full origins got no third](bugs/hg59-full-replacement-origin.md)
- [HG60 (open): A coordinator that crashed during its rejoin cannot vote](bugs/hg60-crash-in-rejoin.md)
- [HG61: A decommission waits while its replacement's disk is full](bugs/hg61-decommission-with-full-replacement.md)
- [HG62: A CDN's own error ended a replay](bugs/hg62-error-page-of-a-cdn.md)
- [HG63: The browser's replay stayed on a CDN with a truncated segment](bugs/hg63-truncated-segment-of-a-cdn.md)
- [HG66: a truncated or expired public certificate replaced the valid one](bugs/hg66-invalid-public-certificate.md)
- [HG67: the documented growth to three coordinators left the first as a single point of failure](bugs/hg67-growth-omits-other-nodes.md)
- [HG68: an archive node kept running after its index had panicked](bugs/hg68-recovered-index-panic.md)
- [HG69: a viewer waits for a match that ended without coordinators (open)](bugs/hg69-late-viewer-without-coordinators.md)
- [HG70: A node with a full disk blocked a new disk, or its own decommission](bugs/hg70-full-node-refuses-manifest.md)
- [HG71 (open): A disk that stays unwritable blocks a new disk, or its own decommission](bugs/hg71-unwritable-disk.md)
- [HG105: A slow external etcd with several endpoints gave no quorum](bugs/hg105-slow-external-etcd.md)
- [HG106: One paused relay failed requests to the relays' shared name](bugs/hg106-paused-relay-in-shared-name.md)
- [HG107: `--token-file` was refused while `TUVALO_TOKEN` was set](bugs/hg107-token-file-and-variable.md)
- [HG108: A public certificate without its issuer replaced the valid one](bugs/hg108-chain-without-its-issuer.md)
- [HG109: A replay stayed on a CDN that answered `index.json` with other JSON](bugs/hg109-cdn-answers-other-json.md)
- [HG110: A returning node of `3c65ee8` ended the viewers of a live match](bugs/hg110-returning-old-node-ends-viewers.md)
- [HG111: Webhooks stayed on a dead HTTP/2 connection](bugs/hg111-webhooks-on-dead-connection.md)
- [HG112 (open): without credentials, a browser's CORS request for a recording fails](bugs/hg112-redirected-cors-request.md)
- [HG115: A relay refused a segment that another relay had just listed](bugs/hg115-segment-listed-by-another-relay.md)
- [HG116: One hung call of the token source stopped a Go replay](bugs/hg116-hung-token-call-stops-replay.md)
- [HG118: `--token-file` failed for a pipe](bugs/hg118-token-from-a-pipe.md)
- [HG119: Conflicting token flags had another exit status](bugs/hg119-token-flags-exit-status.md)
- [HG120: A valid chain with a SHA-1 cross-certificate was not reloaded](bugs/hg120-sha1-cross-certificate.md)
- [HG121: A chain with a SHA-1 intermediate replaced a valid certificate](bugs/hg121-sha1-intermediate.md)
- [HG122: Concurrent joins failed behind a paused relay of the shared name](bugs/hg122-concurrent-joins-behind-a-paused-relay.md)
- [HG123: One hung call of the token source stopped a Go viewer that waited for its match](bugs/hg123-hung-token-call-stops-waiting.md)
- [HG124: A viewer that asks only coordinators kept a ticket with one relay while they were down](bugs/hg124-one-relay-ticket-without-coordinators.md)
- [HG126: `tuvalo decommission` and `tuvalo drain` stayed with a coordinator that was cut off](bugs/hg126-commands-stay-on-cut-coordinator.md)
- [HG127: `tuvalo remove-node` failed right after `tuvalo drain`](bugs/hg127-removal-after-drain.md)
- [HG128: `tuvalo decommission` failed at its last step on a large archive](bugs/hg128-decommission-of-large-archive.md)
- [HG129 (open): One hung call of the token source blocks a renewal for 85 s](bugs/hg129-hung-call-blocks-renewal.md)
- [HG130: A recording in the bucket stayed unavailable for good](bugs/hg130-unconfirmed-record-of-a-moved-match.md)
- [HG150: a new secret for the same access key was ignored](bugs/hg150-rotated-secret-ignored.md)
- [HG151: a dropped connection blocked the bucket for minutes](bugs/hg151-dead-connection-blocks-bucket.md)
- [HG152: one node that could not reach the store stopped all moves](bugs/hg152-one-cut-node-stalls-moves.md)
- [HG153: `keep` livelocked with the mover](bugs/hg153-keep-livelocks-with-mover.md)
- [HG154: a list always timed out with three directories](bugs/hg154-list-times-out.md)
- [HG155: Disks that filled unevenly blocked the playlist, the MP4 file and decommissioning](bugs/hg155-full-disks-block-decision.md)
- [HG157: After the upgrade, one late archive node makes finished matches unavailable](bugs/hg157-legacy-match-needs-its-third-node.md)
- [HG158: Without archive nodes, the encoder of a delayed match stays on an origin that no relay reaches](bugs/hg158-unrecorded-delay-on-cut-origin.md)
- [HG159: A client that obeyed the announced bandwidth stalled](bugs/hg159-peer-bandwidth.md)
- [HG160: `FCPublish` got no answer](bugs/hg160-fcpublish.md)
- [HG161: Viewers stay frozen on a cut site after another encoder takes over](bugs/hg161-cut-site-keeps-viewers.md)
- [HG162: Placement sent all matches to the few steady hosts](bugs/hg162-placement-overloads-steady-hosts.md)
- [HG163: Every reaction to a late source adds load to it](bugs/hg163-reactions-to-overload-add-load.md)
- [HG164: One stall during a still picture stopped live sound and events](bugs/hg164-still-picture-stops-sound.md)
- [HG165: After its audio clock stopped, the player was silent for as long again](bugs/hg165-audio-clock-stall.md)
- [HG300: each pass of the mover read all interrupted matches](bugs/hg300-move-queue-reads-interrupted-matches.md)
- [HG311: A panic in a media parser would have ended archive nodes and relays](bugs/hg311-panic-outside-a-handler.md)
- [HG360: An RTMP stream stalled after coordinators and origins had moved](bugs/hg360-ingest-keeps-old-coordinators.md)
- [HG361: The chart's rolling update stopped when archive disks or etcd were full](bugs/hg361-rolling-update-stops-without-space.md)
- [HG362: The encoder of an interrupted match got no replacement origin](bugs/hg362-interrupted-match-gets-no-origin.md)
- [HG363: An encoder kept asking a coordinator without a quorum for origins](bugs/hg363-origin-list-without-a-quorum.md)
- [HG367: A clone with another prefix answers `unavailable` for every moved ID](bugs/hg367-clone-cannot-use-moved-ids.md)
- [HG368: An upload fails if the gateway waits over 20 s before it reads it](bugs/hg368-gateway-reads-upload-late.md)

## Bugs: other broken promises

- [BP1: fast viewers lost frames when motion followed a still picture](bugs/bp1-motion-after-still-picture.md)
- [BP2 (narrowed): frames arrive late on slow links](bugs/bp2-late-frames.md)
- [Rare late frames for viewers that obey Deadline](bugs/rare-late-frames.md)
- [BP3 (narrowed): a distant viewer loses frames when its relay and its standby's fail at once](bugs/bp3-two-relays-at-once.md)
- [BP4 (open): An origin's failure costs frames on a lossy uplink](bugs/bp4-origin-failover-on-lossy-uplink.md)
- [BP5: a relay missed a full public link beside a private network](bugs/bp5-public-link-beside-private-network.md)
- [BP6: wrong estimates shed or refused healthy viewers](bugs/bp6-wrong-overload-estimates.md)
- [BP7: a failover to nearly full relays cost frames](bugs/bp7-failover-to-full-relays.md)
- [BP8: a minority lowered the bitrate while another relay was silent](bugs/bp8-silent-relay-lowers-bitrate.md)
- [BP9: Firefox emitted extra keyframes under 500 ms apart](bugs/bp9-firefox-bitrate-keyframes.md)
- [BP10: a match that ended just after an adoption saved nothing](bugs/bp10-end-after-adoption.md)
- [BP11: after an adoption, a reconnecting encoder needed a coordinator](bugs/bp11-reconnection-after-adoption.md)
- [BP12: Viewers missed the first GOP after a source restarted](bugs/bp12-source-restart.md)
- [BP13: waiting viewers missed the first GOP from other origins](bugs/bp13-waiting-viewers-miss-first-gop.md)
- [BP14: A closed publisher took a grant](bugs/bp14-closed-publisher-takes-grant.md)
- [BP15: The token function was not called after some refusals](bugs/bp15-token-function-after-refusal.md)
- [BP16: The browser's replay bypassed the CDN](bugs/bp16-replay-bypasses-cdn.md)
- [BP17: watch --wait exited with two coordinators down](bugs/bp17-waiting-viewer-exits.md)
- [BP18: a removed archive ID was accepted after a restore](bugs/bp18-removed-ids-in-backups.md)
- [BP19: a publisher without `starting` bypassed the origin's limits](bugs/bp19-max-matches-bypassed.md)
- [BP20: Firefox needed over 20 s to reconnect](bugs/bp20-firefox-reconnects-late.md)
- [BP21: A truncated token.pub was accepted](bugs/bp21-truncated-token-keys.md)
- [BP22: rescheduling did not lower the reserved bitrate](bugs/bp22-rescheduled-bitrate.md)
- [BP23: Rotating the token key stopped the demo matches](bugs/bp23-demo-key-rotation.md)
- [BP24: Input above the rate limits was delayed silently](bugs/bp24-excess-rate.md)
- [BP25: Six valid H.264 containers were refused](bugs/bp25-valid-containers.md)
- [BP26: a standby's Report got the wrong code, and headers could exceed their limit](bugs/bp26-standby-report-and-header-limit.md)
- [BP26: concurrent requests exceeded the limit of scheduled matches](bugs/bp26-schedule-limit.md)
- [BP26: recording.mp4 accepted a from after the last frame](bugs/bp26-from-after-last-frame.md)
- [BP27: The manual contradicted itself in 14 places](bugs/bp27-contradictory-manual.md)
- [BP28: a viewer has no standby for a while after the only other relay has restarted](bugs/bp28-standby-after-restart.md)
- [BP30 (narrowed): distant viewers with packet loss miss frames](bugs/bp30-distant-lossy-viewers.md)
- [BP31 (open): a keyframe that takes 2 s on a fast link costs its GOP](bugs/bp31-keyframe-exceeds-link.md)
- [BP32: Ctrl-C on a pipeline often left the match open](bugs/bp32-interrupted-pipeline.md)
- [BP33: `--end-at-eof` ignored a sender that stopped within a frame](bugs/bp33-end-at-truncated-pipe.md)
- [BP34: A damaged FLV tag size ended the input](bugs/bp34-flv-tag-size.md)
- [BP35: a restore listed decommissioned nodes that could not be removed](bugs/bp35-nodes-removed-after-backup.md)
- [`remove-node` refused after a surviving replica had restarted](bugs/bp36-removal-after-restart.md)
- [BP37: Timestamps one tick apart were refused as over 240 fps](bugs/bp37-timestamps-one-tick-apart.md)
- [BP38: A match without a frame counted as one more parent](bugs/bp38-downlink-empty-parent.md)
- [BP39: A slow token function delayed a failover](bugs/bp39-slow-token-delays-failover.md)
- [BP40: a relay showed a coordinator's internal address](bugs/bp40-reset-shows-internal-address.md)
- [BP41: a waiting viewer gave up after a slow answer](bugs/bp41-waiting-viewer-exits.md)
- [BP42: playlists used a relay's connections for grants](bugs/bp42-playlists-use-priority-connections.md)
- [BP43: Repeats that were 1 ms apart stopped `publish`](bugs/bp43-millisecond-ticks.md)
- [BP44: A download on slow links kept returning to a paused archive node](bugs/bp44-slow-nodes-after-paused-node.md)
- [BP45: Viewers that failed over counted twice for ten minutes](bugs/bp45-moved-viewers-counted-twice.md)
- [BP46: A snapshot of etcd brings removed archive nodes back](bugs/bp46-etcd-snapshot-forgets-removals.md)
- [BP47: A relay that returned briefly let a minority lower the bitrate](bugs/bp47-brief-return-of-a-relay.md)
- [BP48: Still pictures kept a viewer from recovering](bugs/bp48-still-pictures-prevent-recovery.md)
- [BP49: Waiting viewers missed the first GOP of a live pipe](bugs/bp49-first-gop-of-a-pipe.md)
- [BP50: A signal between two epochs left the match open](bugs/bp50-signal-between-epochs.md)
- [BP51: Two relays that returned in turn let a minority lower the bitrate](bugs/bp51-two-relays-return-briefly.md)
- [BP52: A fast pipe with a slow start got a false age](bugs/bp52-fast-pipe-gets-false-age.md)
- [BP53: one lost packet cost a nearby joiner its first GOP](bugs/bp53-joiner-with-packet-loss.md)
- [BP58: departed viewers kept the bitrate from falling](bugs/bp58-standby-keeps-departed-viewers.md)
- [BP59: a failover at the end of a still picture costs frames (narrowed)](bugs/bp59-failover-after-still-picture.md)
- [BP70: `too_slow` alternated with `reconnecting`](bugs/bp70-too-slow-flickers.md)
- [BP78 (narrowed): a failover beyond a round trip of 300 ms costs frames](bugs/bp78-failover-beyond-300-ms.md)
- [BP79: a failover rarely costs a distant joiner on a narrow link frames](bugs/bp79-joiner-failover-on-narrow-link.md)
- [BP83: A live playlist's target duration rises after a long pause](bugs/bp83-target-duration-rises.md)
- [BP84: With `simulate-kbps`, a closed connection blocked the link for half a minute](bugs/bp84-simulated-link-keeps-closed-backlog.md)
- [BP85 (open): The rings briefly exceed `--ring-memory-mib`](bugs/bp85-rings-exceed-their-budget.md)
- [BP86 (open): A delayed frame from the archive looks younger than it is](bugs/bp86-delayed-frames-from-the-archive.md)
- [BP100: a late upload kept a deleted match's video in the bucket](bugs/bp100-late-upload-outlives-deletion.md)
- [BP102: a front end that changed `Accept-Encoding` broke every signature](bugs/bp102-signed-accept-encoding.md)
- [BP103: a store that needs the bucket in the host name could not be used](bugs/bp103-virtual-hosted-store.md)
- [BP104: a credentials file with a byte order mark stopped the node](bugs/bp104-credentials-with-bom.md)
- [BP105: an endpoint that ended with the bucket got a misleading error](bugs/bp105-endpoint-with-bucket.md)
- [BP106: Every match that `tuvalo end` finished stayed pending](bugs/bp106-ended-by-request-stays-pending.md)
- [BP107: The rolling upgrade skipped almost a whole delay of video](bugs/bp107-rolling-upgrade-skips-delayed-video.md)
- [BP108: Draining both origins after the encoder's end dropped the result](bugs/bp108-drained-origins-drop-delayed-ending.md)
- [BP109: A deletion did not drop the frames that wait](bugs/bp109-deletion-keeps-delayed-frames.md)
- [BP110: A restart of the coordinators postponed a requested End](bugs/bp110-requested-end-postponed.md)
- [BP111: B-frames at 2 frames per second were refused as too fast](bugs/bp111-low-frame-rate.md)
- [BP112: ffmpeg's `-re` lost the pause of a silent file](bugs/bp112-sender-waits-after-frame.md)
- [BP113: ffmpeg's `-f tee` and `-f fifo` published nothing](bugs/bp113-start-codes-in-flv.md)
- [BP114: ADTS without a sequence header gave a silent match](bugs/bp114-adts-without-sequence-header.md)
- [BP115: Stray bytes in the AVC record prevented publishing](bugs/bp115-stray-bytes-in-avc-record.md)
- [BP116: A truncated stream key was blamed on the signing key](bugs/bp116-truncated-stream-key.md)
- [BP117: A Date in `connect` timed out silently](bugs/bp117-amf-date.md)
- [BP118: A cut site failed a third of the replays](bugs/bp118-cut-site-fails-replays.md)
- [BP119: Relays never sent `Tuvalo-Stale`](bugs/bp119-relay-omits-stale-header.md)
- [BP120: Commands failed while one of three coordinators hung](bugs/bp120-hung-coordinator-fails-commands.md)
- [BP121: `match.saved` repeated the version of `match.ended`](bugs/bp121-saved-repeats-version.md)
- [BP122: A repeated `end` does not use up its revision](bugs/bp122-repeated-end-keeps-revision.md)
- [BP123: slow viewers made idle relays disconnect fast ones](bugs/bp123-slow-viewers-shed-fast-viewers.md)
- [BP124: a relay stayed full for minutes after slow viewers had left](bugs/bp124-relay-stays-full.md)
- [BP125: a still picture from a file or RTMP overfilled a relay](bugs/bp125-still-input-overfills-relay.md)
- [BP126: viewers whose links recovered displaced fast ones](bugs/bp126-recovering-viewers-overfill-relay.md)
- [BP127: a short queue on the relay's own host was never detected](bugs/bp127-short-local-queue.md)
- [BP128: admission ignored that keyframes leave at once](bugs/bp128-keyframe-bursts.md)
- [BP129 (partly fixed): standbys were kept at the wrong bitrate](bugs/bp129-standbys-at-wrong-bitrate.md)
- [BP130: the descriptors of upstream connections were not counted](bugs/bp130-upstream-descriptors.md)
- [BP131: a full `--ring-memory-mib` refused nobody](bugs/bp131-full-ring-memory.md)
- [BP132 (open): a failure during a crowd's join costs admitted viewers frames](bugs/bp132-failover-during-crowd.md)
- [BP133: Encoders stay on an origin that slows down gradually](bugs/bp133-encoder-stays-on-slowing-origin.md)
- [BP134: A site that lacks CPU time freezes its viewers](bugs/bp134-site-short-of-cpu.md)
- [BP135: The bitrate fell while only a minority struggled](bugs/bp135-bitrate-falls-for-a-minority.md)
- [BP136: A valid token did not restart a revoked player](bugs/bp136-revoked-player-ignores-token.md)
- [BP137: A delayed match without a picture took over the home page](bugs/bp137-delayed-match-blacks-out-home-page.md)
- [BP138: The pages forgot the volume, and had smaller faults](bugs/bp138-volume-and-small-faults.md)
- [BP139: At 5 fps, the live player discarded B-frames](bugs/bp139-low-frame-rate-loses-b-frames.md)
- [BP140: A hidden player stayed silent at the next match](bugs/bp140-hidden-player-stays-silent.md)
- [BP310: The records of a match were never freed](bugs/bp310-records-never-freed.md)
- [BP312: A final gap blocked the MP4 file of an interrupted match](bugs/bp312-final-gap-taken-for-open.md)
- [BP340 (open): viewers on another route can hide a policer](bugs/bp340-hidden-policer.md)
- [BP341 (open): losses on almost all viewers' own links look like a policer](bugs/bp341-too-few-witnesses.md)
- [BP342 (open): at a low bitrate, the trial of a policer costs earlier viewers frames](bugs/bp342-trial-at-a-low-bitrate.md)
- [BP343 (open): a crowd in a match's first seconds is refused by a mostly empty relay](bugs/bp343-crowd-before-the-rate-settles.md)
- [BP344 (open): one peak of a variable bitrate stays reserved for the whole epoch](bugs/bp344-early-peak-stays-reserved.md)
- [BP360: A stall of 2.2 s silenced every viewer of an RTMP match for 8 s](bugs/bp360-late-picture-stops-live-sound.md)
- [BP361: nginx 1.22 ignored `Vary: Sec-Fetch-Dest` of a live playlist](bugs/bp361-two-vary-lines.md)
- [BP362: with a full etcd, uploads were repeated and moved matches could not be deleted](bugs/bp362-full-etcd-with-a-bucket.md)
- [BP363: Opus with an empty sequence start was left out](bugs/bp363-empty-opus-sequence-start.md)
- [BP364: A track that ended silenced the match without `audioerror`](bugs/bp364-ended-track-is-not-reported.md)

## Bugs: tests

- [T1: A viewer of a keyframe-only stream never caught up](bugs/t1-keyframe-only-stream.md)
- [T1: Repeated runs of the real-time tests](bugs/t1-repeated-runs.md)
- [T1: `TestBacklogCountsAMatchWhileItIsCopied` saw a backlog of 0](bugs/t1-repair-backlog.md)
- [T1: `TestBrowserReplayPages/Rewind` timed out](bugs/t1-rewind.md)
- [T1: `TestBrowserSite/CardOrder` waited for frames of a match without an encoder](bugs/t1-card-order.md)
- [T1: `network_public_link` lost a fast viewer's frames](bugs/t1-public-link.md)
- [T2 (narrowed): the scheduler's properties fail beyond their default seeds](bugs/t2-scheduler-seeds.md)
- [T3: the checker excused late frames of any age](bugs/t3-late-frame-exemptions.md)
- [`TestOperatorSequences` missed reintroduced data-loss faults](bugs/t4-operator-sequences.md)
- [T6: etcd's database sometimes kept its old records](bugs/t6-database-does-not-shrink.md)
- [T7: `TestFindEndedMatchesNeedsOneNodeAndFencesNothing` failed on busy cores](bugs/t7-find-ended-matches.md)
- [T8: `TestOperatorSequences` reported a deletion without a reason](bugs/t8-operator-sequence-deletion.md)
- [T9 (narrowed): the checker excused more frame loss than a fault must cause](bugs/t9-frame-loss-exemptions.md)
- [T13: some tests were less strict than in `3c65ee8`](bugs/t13-tests-that-lost-strictness.md)
- [T14: the distant browser's failover test lost frames in CI](bugs/t14-distant-browser-on-busy-cores.md)
- [T17: two tests failed on busy cores although the coordinators were right](bugs/t17-coordinator-tests-on-busy-cores.md)
- [T18: two archive tests closed their writer before the third node had connected](bugs/t18-writer-closes-before-the-third-node.md)
- [T19: a test counted too many connections on busy cores](bugs/t19-connections-of-refused-requests.md)
- [T20: the race detector's pass of CI needed every core](bugs/t20-race-pass-needs-every-core.md)
- [T21: a test of allocations waited for a withheld frame](bugs/t21-allocation-test-without-acks.md)
- [T35: a check of the tests that changed after `05e1b9a`](bugs/t35-changed-tests.md)
- [T42: Scenarios under the race detector lost frames at their joins](bugs/t42-relays-without-cpu-at-joins.md)
- [T43: The outage of `network_uplinks` could precede its viewers' first frame](bugs/t43-uplink-outage-precedes-first-frame.md)
- [T50: A test waited for two named nodes after a save that proves any two](bugs/t50-saved-names-no-nodes.md)
- [T51: A hidden node could still vote](bugs/t51-hidden-node-votes.md)
- [T52: During an outage of the bucket, a test got `match_ended` instead of `unavailable`](bugs/t52-etcd-answers-for-a-moved-match.md)
