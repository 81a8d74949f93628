# Design journal

Each entry records one design decision: the problem, the options that were tried with their measurements, and the wrong
guesses. An entry describes the code as it was when the entry was written, so its names and mechanisms may have changed
since. [The manual](../docs/architecture.md) describes the present. Start with the first entry of a group.
The Python scripts that entries name are the testers' reproductions on real processes, and are not in this repository.

## Measurements and audits

- [Where the time goes](where-the-time-goes.md)
- [Baseline](baseline.md)
- [Measurements of the first three versions](earlier-measurements.md)
- [What broke on many machines](scale.md)
- [Measuring a cluster with a long history](history-benchmark.md)
- [The peak in 128 sites](peak.md)
- [Audit findings](audit.md)
- [An independent check of the features for a final](final-features-check.md)
- [What the capacity benchmark measures](capacity-benchmark.md)

## Choosing frames for weak links

- [Rewriting the scheduler with slack](scheduler-rewrite.md)
- [Which frames a weak link gets](weak-link-policy.md)
- [A third temporal layer](third-layer.md)
- [Backpressure from acknowledgements or from the kernel](acknowledgements-or-kernel-signals.md)
- [Chunked or whole frames](chunked-or-whole-frames.md)
- [One sequence space for all tracks](track-sequences.md)
- [Sending audio beside video](audio-delivery.md)
- [Sound in a sudden slowdown](sudden-slowdown.md)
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
- [Sealing TLS records with VAES](record-sealer.md)
- [Dropping superseded TCP acknowledgements](acknowledgement-filter.md)
- [What the kernel spends on a viewer](kernel-time.md)
- [More viewers per relay core](relay-levers.md)
- [Which frames are the oldest on a full relay](oldest-frames.md)
- [Why the fast viewers' p99 failed on relays with idle time](frame-age-tail.md)
- [What consumes the margin of `main_job`](main-job-margin.md)
- [Frames per write against latency](coalescing.md)
- [Viewers per core with real round trips](wan-capacity.md)
- [The cost of admitting a viewer](tls-handshakes.md)
- [Making `wide_tree` tolerate a slower machine](wide-tree.md)
- [Why lossy viewers are expensive](lossy-viewers.md)
- [Why the last hop stays on TCP](webtransport.md)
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
- [Joining in one connection](join-in-one-connection.md)
- [First pictures and keyframes on slow links](slow-joiners.md)
- [More frames for phones](phones-efficiency.md)
- [8,000 viewers at once](reconnection-storm.md)
- [The publisher's standby on a lossy uplink](publisher-standby.md)

## Joins and placement

- [Answering joins on relays](joins-on-relays.md)
- [Placing viewers](placement.md)
- [Keeping parents when relays come and go](stable-trees.md)
- [Standbys and health when relays come and go](relays-come-and-go.md)
- [Ten times the matches and relays](breadth.md)

## Encoders and origins

- [Keyframe requests: a byte budget on top of the 500 ms limit](keyframe-requests.md)
- [Bitrate control: count unknown viewers against a change, and probe in small steps](bitrate-control.md)
- [Encoders on slow uplinks](encoder-uplinks.md)
- [A relay on a host that withholds CPU time](stalling-relay.md)
- [Senders that crash or hang](stalled-encoders.md)
- [The cost of a small frame between encoder and archive](origin-cost.md)
- [Publishing what a player shows of a file](input-containers.md)
- [Pacing and parsing the input of `tuvalo publish`](input-pacing.md)

## Coordinators and matches

- [Match life cycle](match-life-cycle.md)
- [An End that no coordinator has heard of](match-end.md)
- [A coordinator that returns with an old or empty disk](coordinator-rejoin.md)
- [Rebuilding and bounding the coordinators' records](catalog-rebuild.md)
- [Finished matches cost nothing until they differ](match-index.md)
- [Acting on a record that may be stale](stale-records.md)

## Archive

- [Archive storage: shared segments with a checkpointed index](archive-storage.md)
- [Archive replication: what a node may vote on and deny](archive-replication.md)
- [Archive operations: replacing nodes, match keys, damage and retention](archive-operations.md)
- [Archive nodes for a match that began without them](archive-adoption.md)
- [Archive under power loss on separate machines](archive-power-loss.md)
- [Records that a disk has lost without a trace](lost-records.md)
- [Slow origins and slow archive nodes](slow-saving.md)
- [Hosts that withhold CPU time](stalling-hosts.md)
- [A slow path between an encoder and its origin](slow-path-to-an-origin.md)
- [A disk that another program has filled](full-disk.md)
- [One procedure for every change of a recording](ledger-procedure.md)
- [Match records are compressed in etcd](record-compression.md)
- [Origins and relays under ledgers](ledger-readers.md)
- [Recordings in an object store](object-store.md)
- [The archive node's side of ledgers](ledger-storage.md)
- [Ledgers, and one decision on each recording](ledgers.md)
- [Checking recorded histories after ledgers and audio](ledger-record-check.md)
- [A review of ledgers, and of the bugs that have no fix](ledger-review.md)
- [The remaining cases of ledgers](ledger-remainders.md)
- [One match record](match-record.md)
- [Answers of a coordinator without a quorum](stale-answers.md)
- [The last segment of an interrupted match](provisional-segments.md)
- [An unanswered copy is unknown](unanswered-copies.md)
- [An audit of the tests that ledgers have changed](ledger-test-audit.md)

## Replay

- [Replay as segments from relays](replay-segments.md)
- [Playlists that strict players accept, and passes that end](replay-playlists.md)
- [Declaring the formats that the frames have](export-metadata.md)
- [Sound and B-frames in HLS and MP4](export-sound.md)
- [Downloads from Firefox, and the player in other pages](pages-and-embedding.md)
- [An independent check of sound and B-frames](sound-check.md)
- [Downloads that are slow, resumed or long](replay-downloads.md)
- [Giving replays only the remainder](replay-capacity.md)

## Tracks and media

- [A spectator delay that reads no wall clock](spectator-delay.md)
- [Timed events without state in servers](timed-events.md)
- [The first OBS recipe lost frames and reported success](obs-recipe-too-slow.md)
- [One rule for an input's timestamps](timeline-rule.md)
- [Sound from files and pipes](input-audio.md)
- [B-frames from files and pipes](input-b-frames.md)
- [RTMP ingest](rtmp-ingest.md)

## Browsers

- [Browser player](browser-player.md)
- [Player controls, pages and the npm package](player-controls-and-package.md)
- [Bundling the pages](page-bundles.md)
- [Browsers' delays after failed WebSockets](websocket-delays.md)
- [Ending a browser's broadcast during an outage](browser-publisher-end.md)
- [Codecs that stall, fail or are reclaimed](codec-supervision.md)
- [Sound in the browser](browser-sound.md)
- [The playout buffer](playout-buffer.md)

## Operations and security

- [Removing a viewer](revocation.md)
- [Credentials](credentials.md)
- [Telling clusters without credentials apart](cluster-identity.md)
- [Cluster health and what viewers get](cluster-health.md)
- [The upgrade procedures](upgrade.md)
- [Rewriting the manual, and the duration of the tests](manual.md)
- [Shrinking the live path](live-path-size.md)
- [One cluster version](cluster-version.md)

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
- [The loss of a site, and BP29 (narrowed)](site-loss.md)
- [Sites](sites.md)

## Bugs: lost data

- [LD1: a match was deleted while it was being saved](ld1-deletion-while-saving.md)
- [LD2: abandoned attempts ran after their call had returned](ld2-late-requests.md)
- [LD3: two broadcasts shared the key of a restored schedule](ld3-restored-schedule-key.md)
- [LD4: a restore deleted a recording](ld4-restore-deleted-recording.md)
- [LD5: stale records deleted recordings](ld5-stale-record-deletions.md)
- [LD6: a mix with 8af61b8 confirmed frames that no replay found](ld6-mixed-releases.md)
- [LD7: another cluster's origin confirmed frames](ld7-foreign-cluster.md)
- [LD8: the origin confirmed frames that a replay dropped or misordered](ld8-unchecked-frames.md)
- [A failed sync at start dropped a segment](ld9-failed-sync-at-start.md)
- [A seal after a loss hid the frames of a returned disk](ld10-seal-after-loss.md)
- [A restored node voted on a sealed epoch](ld11-restored-node-votes.md)
- [LD12: --force-new-cluster applied more than once](ld12-force-new-cluster-twice.md)
- [LD13: A coordinator on an old disk voted while a second one was down](ld13-restored-coordinator-votes.md)
- [LD14: /publish discarded unsaved frames](ld14-publish-page-discards-frames.md)
- [LD15: one node's retention flag deleted all copies](ld15-one-retention-flag.md)
- [LD16: a relay's abandoned requests ran later](ld16-forwarded-request-runs-later.md)
- [LD17: Coordinators missed the restore of an external etcd](ld17-external-etcd-restore.md)
- [Origins counted the votes of a replaced archive process](ld18-duplicate-archive-id.md)
- [Two clusters without credentials merged](ld19-shared-coordinator-address.md)
- [LD20: an empty backup replaced a good one](ld20-backup-replaced-good-file.md)
- [LD21: Frames behind a refused epoch start were stored](ld21-pipelined-frames-of-refused-grant.md)
- [LD22: After a restore, emptied nodes denied confirmed frames](ld22-restore-trusts-empty-disks.md)
- [LD27: `remove-node` counted copies on nodes that it had just removed](ld27-removal-counted-removed-nodes.md)
- [LD23: A restore of the video denied saved frames](ld23-restore-denies-saved-frames.md)
- [LD24: `tuvalo keep` after a restore made empty disks deny frames](ld24-manifest-hides-empty-disk.md)
- [LD43: A retiring node missed a new disk's claim](ld43-retiring-node-misses-claim.md)
- [LD44: An origin counted the votes of a removed archive node](ld44-removed-node-still-votes.md)

## Bugs: security

- [SEC1: A relay's key deleted recordings through the cluster's time](sec1-relay-clocks.md)
- [SEC2: A relay's certificate replaced archive nodes and read recordings](sec2-relay-access.md)
- [SEC3: A replay URL reached the live edge after its token had expired](sec3-replay-url-lifetime.md)
- [SEC4: Callers did not check a server's role](sec4-server-roles.md)
- [Matches with many gaps stopped the repair of others](sec5-gaps-stop-repair.md)
- [LD81: Resent frames exceeded the rate limit, and the publisher lost its buffer](ld81-resends-exceed-rate-limit.md)
- [SEC6: timestamps in milliseconds made a relay refuse other matches](sec6-timestamps-in-milliseconds.md)
- [SEC7: Unlisted claims changed a token's meaning](sec7-token-claims.md)
- [SEC8: The nginx example logged signed URLs, and waited 60 s for a paused relay](sec8-nginx-example-logs-urls.md)
- [SEC10: The nginx example logged signed URLs when its cache disk failed](sec10-nginx-logs-urls-at-crit.md)

## Bugs: wrong answers

- [A damaged index gave short MP4 files with status 200](wa1-damaged-index-manifest.md)
- [A replica that stopped storing a live match counted as complete](wa2-stalled-replica.md)
- [WA3: A relay failover turned a failed replay into a success](wa3-replay-failover-hides-loss.md)
- [WA4: The browser's replay forgot lost frames](wa4-browser-replay-forgets-loss.md)
- [An old disk with some of the lost frames cleared `data_loss`](wa5-partial-old-disk.md)
- [Emptied nodes denied frames after a loss of the coordinator](wa6-emptied-nodes-deny.md)
- [Damage to the last commit left no loss record](wa7-damaged-last-commit.md)
- [WA8: an isolated coordinator answered unknown_match](wa8-isolated-coordinator-refusal.md)
- [WA9: a confirmed End was not final](wa9-end-not-final.md)
- [WA10: Ordinary inputs were misread](wa10-misread-inputs.md)
- [WA11: A lost H.264 frame went unnoticed](wa11-lost-h264-frame.md)
- [WA12: Repeated timestamps stretched a recording](wa12-repeated-timestamps.md)
- [WA13: a crashed sender ended its match, and a hung one blocked its replacement](wa13-crashed-or-hung-sender.md)
- [WA14: A failed download looked complete through nginx](wa14-download-over-http10.md)
- [One bad bit made another match fail with `data_loss`](wa15-bad-bit-marks-other-match.md)
- [An unused grant at a cluster's first start read as a loss](wa16-unused-first-grant.md)
- [A node lost during a decommission gave a false `data_loss`](wa17-node-loss-during-decommission.md)
- [WA18: A live MP4 file and playlists changed between requests](wa18-live-files-change.md)
- [WA19: Unsaved frames were listed and counted](wa19-unsaved-frames-listed.md)
- [WA20: Relays listed different last segments](wa20-last-segment-differs.md)
- [WA21: one request ID got different answers](wa21-overlapping-publish-requests.md)
- [WA22: a failed end request stopped the encoder](wa22-failed-end-request.md)
- [WA23: a match that was live again ended its new viewers](wa23-revived-match-ends-viewers.md)
- [WA24: A partitioned relay served a deleted match](wa24-deleted-match-in-partition.md)
- [WA25: A download continued after its match was deleted](wa25-download-after-deletion.md)
- [WA26: a deleted match could return](wa26-single-tombstone.md)
- [Damage to every copy gave `unavailable` once for each frame](wa27-damage-to-every-copy.md)
- [WA28: `drain` reported a running node as drained](wa28-unconfirmed-drain.md)
- [WA29: Concurrent removals left two archive nodes](wa29-concurrent-removals.md)
- [WA30: The status omitted a dead coordinator](wa30-unheard-coordinator.md)
- [WA31: The status reported a false outage, or health while every viewer was frozen](wa31-false-health.md)
- [WA32: a restore repeated webhooks](wa32-restored-webhooks.md)
- [WA33: match.saved followed a deletion](wa33-saved-after-deletion.md)
- [WA34: publishers said that saving had resumed during an outage](wa34-false-saving-resumed.md)
- [WA35: with one origin down, relays reported a silent match as starved](wa35-starved-with-one-origin-down.md)
- [WA36: recording.mp4 refused a range between two epochs](wa36-mp4-range-between-epochs.md)
- [WA37: a binary request ID was not idempotent](wa37-binary-request-id.md)
- [WA38: Pages gave wrong information](wa38-pages-mislead.md)
- [WA39: A returning node changed a finished recording](wa39-returning-node-fills-gap.md)
- [A restored coordinator chose archive nodes that no longer existed](wa40-restored-coordinator-picks-old-nodes.md)
- [WA41: An interrupted match's MP4 file lacked its last GOP](wa41-interrupted-mp4-lacks-last-gop.md)
- [WA42: A live match's MP4 file and playlist stopped at a final gap](wa42-live-mp4-stops-at-gap.md)
- [WA43: A signed URL refused frames from before its limit](wa43-signed-url-refuses-last-gop.md)
- [WA44: MP4 output applied the first epoch's rotation to all](wa44-mp4-ignores-later-rotation.md)
- [WA45: A seek landed before a long pause](wa45-seek-after-pause.md)
- [WA46: a relay answered from a stale snapshot](wa46-stale-snapshot.md)
- [WA47: The Download button gave a truncated file](wa47-download-button-truncates.md)
- [WA48: A live match got an empty, ended playlist](wa48-live-playlist-ends-empty.md)
- [WA49: a hung encoder on a lossy uplink blocked its replacement](wa49-hung-encoder-on-lossy-uplink.md)
- [WA50: One relay refused a segment that another listed](wa50-interrupted-segment-refused.md)
- [WA51: A download that was resumed across the upgrade was corrupt](wa51-download-across-upgrade.md)
- [WA52: a restart ended the wait for a scheduled match](wa52-restart-ended-waiting.md)
- [WA87: `tuvalo end` succeeded with its End on one disk](wa87-end-confirmed-with-one-copy.md)
- [WA88: `drain` reported a coordinator as drained while it still ran](wa88-coordinator-drained-early.md)
- [WA89: Ending an interrupted match sent no `match.ended` or `match.saved`](wa89-import-dropped-end-webhooks.md)
- [Nodes that returned to an earlier directory hid a loss](wa53-earlier-directory.md)
- [Restoring video made an interrupted recording fail](wa54-video-restore.md)
- [WA55: removals lost the tombstones of a deleted match](wa55-tombstones-of-removed-nodes.md)
- [WA56: ending a match with an alias did nothing](wa56-end-of-alias.md)
- [WA57: Archive crashes made a signed URL refuse earlier frames](wa57-crash-revokes-signed-url.md)
- [WA58: Video after stopped timestamps was recorded too fast](wa58-stopped-timestamps.md)
- [`drain` took missed heartbeats for an exit](wa59-drain-of-silent-node.md)
- [WA60: One isolated coordinator postponed a change of color space](wa60-isolated-coordinator-postpones-change.md)
- [WA61: An absent segment file counted as a copy until a scrub](wa61-absent-segment-counts-as-copy.md)
- [WA62: The highest sequence and timestamp were accepted](wa62-highest-sequence-and-timestamp.md)
- [WA63: H.264 frames without start codes became empty MP4 samples](wa63-h264-without-start-codes.md)
- [WA64: A replay that raced a deletion started at frame 1](wa64-replay-start-after-deletion.md)
- [WA65: A full disk stored the End before its frames](wa65-end-before-frames.md)
- [WA66: The loss of an unconfirmed End gave `data_loss`](wa66-unconfirmed-end-false-loss.md)
- [WA67: The seal of a gap refused a repeated End](wa67-gap-seal-refuses-end.md)
- [WA68: A node voted into a removed segment](wa68-removed-open-segment.md)
- [WA69: A second restart hid a rollback](wa69-second-restart-hides-rollback.md)
- [WA70: A rebuilt index hid an absent segment](wa70-rebuilt-index-hides-absent-segment.md)
- [WA75: Bursts that arrived in parts stretched a recording](wa75-split-bursts.md)
- [WA76: The MP4 file of a stalled match lacked its last GOP](wa76-stalled-movie.md)
- [WA77: The Download button omitted everything after an open gap](wa77-download-before-open-gap.md)
- [WA78: A VP9 MP4 showed later epochs in the first one's color space](wa78-vp9-color-space-in-mp4.md)
- [WA79: One dropped frame compressed the repeats after it](wa79-stopped-clock-after-irregular-step.md)
- [WA80: A stopped clock shortens an input with a low frame rate](wa80-stopped-clock-at-low-frame-rate.md)
- [WA81: A crash hid the removal of the open segment](wa81-crash-hides-removed-segment.md)
- [WA82: An epoch that was closed during an archive outage was never sealed](wa82-epoch-never-sealed.md)
- [WA83: An unfinished match's MP4 file changed with its state](wa83-movie-depends-on-state.md)
- [WA84: An unconfirmed End made a relay serve a live match as finished](wa84-unconfirmed-end-completes-listing.md)
- [WA85: `match.saved` counted too few missing frames](wa85-missing-frame-count.md)
- [WA86: A stale origin's backlog ended a loss](wa86-stale-origin-bounds-loss.md)
- [WA99: A returning node can fill a listed gap of a live epoch](wa99-returning-node-fills-live-gap.md)
- [WA93: One wrong timestamp lengthened a recording](wa93-timestamp-spike.md)
- [WA109: `drain` reported a node that had crashed and restarted as drained](wa109-drain-reports-a-crash.md)
- [WA94: The browser's replay could poll its timeline twice](wa94-second-timeline-poller.md)
- [WA95: Matches that Firefox published had wrong colors](wa95-firefox-publisher-colors.md)
- [WA96: A still picture before bursts stretched a recording](wa96-still-start-stretches-bursts.md)
- [WA97: Two names of one color space prevented an MP4 file](wa97-equivalent-color-spaces.md)
- [WA98: A stopped clock changes the duration of an irregular input](wa98-stopped-clock-with-bursts.md)
- [WA100: resources disagree after a gap of one T1 frame](wa100-t1-gap-differs-between-resources.md)
- [WA101: a growing MP4 file has a hole at each pause in Firefox](wa101-growing-movie-has-holes.md)
- [WA126: `--end-at-eof` left the match live after a cut within a `moof` box](wa126-cut-in-moof.md)
- [WA127: One hung call of the token source stopped a Go publisher's renewals](wa127-hung-token-call.md)
- [LD80: A refused second call of the token source cancelled a renewal](ld80-refused-call-cancels-renewal.md)
- [HG129 (open): One hung call of the token source blocks a renewal for 85 s](hg129-hung-call-blocks-renewal.md)
- [WA185: A canvas that Firefox protects from fingerprinting was published as noise](wa185-protected-canvas.md)
- [WA186: `too_slow` hid an interruption](wa186-too-slow-hides-interruption.md)
- [WA187: The second of two fragmented MP4 files in one input was not read](wa187-concatenated-fragmented-mp4.md)
- [WA188: An input that ends within a frame can publish a broken last picture](wa188-input-ends-within-a-frame.md)
- [WA128: A replay in the browser skipped undecodable GOPs and reported its end](wa128-replay-ends-without-pictures.md)
- [WA125: HLS players omitted the frames after a long pause](wa125-hls-omits-frames-after-pause.md)
- [BP83: A live playlist's target duration rises after a long pause](bp83-target-duration-rises.md)
- [WA145: A proxy's redirect or page counted as the success of a change](wa145-proxy-answer-as-success.md)
- [WA115: `match.saved` was sent for a recording with lost frames](wa115-saved-webhook-despite-loss.md)
- [WA116: A replaced archive process proved the absence of frames](wa116-replaced-process-proves-absence.md)
- [WA117: Restored nodes that started late denied saved frames](wa117-staggered-restore-denies-frames.md)
- [WA146: No alert fired for a node that was cut from the coordinators](wa146-no-alert-for-cut-node.md)
- [WA118: After a restore, a running encoder's confirmed frames counted as never saved](wa118-encoder-outlives-restore.md)
- [WA119: A live match's MP4 file came from an earlier listing](wa119-movie-of-earlier-listing.md)
- [WA120: A node that had left a match confirmed that it still existed](wa120-retired-node-confirms-match.md)
- [WA121: A delayed seal can withdraw replayed frames](wa121-delayed-seal-lowers-limit.md)
- [WA122: A relay cached an emptied node's list of keyframes](wa122-empty-keyframe-list-cached.md)
- [WA123: `save_error` was set while a retiring node kept saving](wa123-false-save-error-during-replacement.md)
- [WA124: A gap in a backup of `3c65ee8` can read as a loss](wa124-earlier-backup-gap-reads-as-loss.md)
- [WA160: A schedule that had just started answered 404 at a relay](wa160-started-schedule-is-unknown.md)
- [WA161: Two rebuilt indexes gave a resumed match a false `data_loss`](wa161-rebuilt-indexes-false-loss.md)
- [WA162: A match that resumes before two indexes are rebuilt gets a false `data_loss`](wa162-match-resumes-before-rebuild.md)
- [WA170: An origin reported slow saving while a predecessor completed the quorum](wa170-false-slow-saving-during-replacement.md)
- [WA171: A range of `recording.mp4` omitted the frames of a restarted encoder](wa171-estimated-end-overlaps-later-frames.md)
- [WA172: A seek in the web player could end in the previous epoch](wa172-seek-uses-estimated-end.md)
- [WA173: The manual was wrong about a video restore after a decommission](wa173-restore-after-decommission.md)
- [WA199: Restored copies with their indexes omitted saved frames without an error](wa199-restored-indexes-omit-frames.md)
- [WA200: A replacement and its predecessor count as two copies of a listed frame](wa200-replacement-counts-twice.md)
- [WA201: The loss record of a repaired frame prevents the seal of a gap](wa201-repaired-frame-prevents-gap-seal.md)
- [WA202: A relay kept its listing after the loss of all disks](wa202-listing-outlives-all-disks.md)
- [WA163: After a rollback of etcd, a new waiting viewer was told that the match has ended](wa163-waiting-viewer-after-a-rollback.md)

## Bugs: crashes, hangs and outages

- [HG1: a delayed publisher never resumed after a stall](hg1-publisher-never-resumes.md)
- [HG2: joiners got no keyframe after one short GOP](hg2-no-keyframe-after-short-gop.md)
- [HG3: joiners got no keyframe from a delayed encoder](hg3-no-keyframe-with-encode-delay.md)
- [HG4: restarted roots were locked out of the origins](hg4-roots-locked-out.md)
- [HG5: an origin whose records did not reach the archive reported nothing](hg5-link-without-verdicts.md)
- [HG6: slow origins and archive nodes stopped saving without an alert](hg6-slow-saving.md)
- [One crash or hung disk during a decommission stopped saving](hg7-decommission-stops-saving.md)
- [HG8: A crash of a joining coordinator lost the quorum for good](hg8-second-member-crash.md)
- [HG9: retries made joins collapse](hg9-join-retries.md)
- [HG10: viewers got no End from an isolated coordinator](hg10-lookup-without-quorum.md)
- [HG11: A viewer failed over with an outdated route](hg11-outdated-route.md)
- [HG12: a relay without any source reported that it was healthy](hg12-healthy-without-source.md)
- [HG13: Slow downloads pinned memory](hg13-slow-downloads-pin-memory.md)
- [HG14: Segment loads were outside the memory budget](hg14-segment-loads-exceed-memory.md)
- [Compaction used up the reserve of a full disk](hg15-compaction-uses-reserve.md)
- [A node exited when the disk filled during a checkpoint](hg16-full-disk-during-checkpoint.md)
- [HG17: replays failed during an upgrade from 8af61b8](hg17-replays-in-mixed-releases.md)
- [HG18: An invalid node.pem broke etcd](hg18-etcd-certificate.md)
- [HG19: a restored epoch exhausted memory](hg19-restored-epoch.md)
- [HG20: `publish` conflicted with its own previous epoch](hg20-own-epoch-conflict.md)
- [HG21: A change of color space froze viewers during an outage](hg21-epoch-change-in-outage.md)
- [An epoch without frames made a complete copy unreplayable](hg22-empty-epoch.md)
- [A truncated, absent or unreadable index table was never rebuilt](hg23-index-never-rebuilt.md)
- [HG24: The Go client's replay did not leave a failing relay](hg24-go-replay-stays-on-relay.md)
- [HG25: The browser's replay froze on a partitioned relay](hg25-browser-replay-stays-on-relay.md)
- [HG26: A replay that was opened during an interruption ended early](hg26-replay-after-interruption.md)
- [HG27: One paused coordinator stopped a loaded player](hg27-player-needs-one-coordinator.md)
- [HG28: A stalled response hung the player and the publisher](hg28-stalled-response-body.md)
- [An unfinished match needs its third node after a restart of the other two](hg29-restart-without-third-node.md)
- [HG30: Commands ignored the first signal while a pipe blocked](hg30-blocked-pipes.md)
- [HG31: viewers froze when a new epoch started below their timestamps](hg31-timestamp-base-too-low.md)
- [HG32: joins delay grants at a coordinator (open)](hg32-grants-during-overload.md)
- [HG33: The documented token function never recovered from a hung request](hg33-token-snippet-hangs.md)
- [HG34: Two 503 answers disabled every relay in nginx](hg34-nginx-disables-relays.md)
- [HG35: one crash during a replacement stopped saving](hg35-predecessor-vote-dropped.md)
- [HG36: One slow archive node made replays fail](hg36-replay-stays-on-slow-archive.md)
- [HG37: a failover without coordinators used replaced archive nodes](hg37-standby-keeps-replaced-archives.md)
- [A match stopped when its two origins left one after the other](hg38-replacement-origin.md)
- [Both origins of a match were in one site](hg39-origins-in-one-site.md)
- [HG40: a polling encoder made end and keep fail](hg40-refusals-starved-changes.md)
- [HG41: A postponed change of color space held every keyframe](hg41-postponed-change-blocks.md)
- [HG45: A late answer let `publish` close its epoch during an outage](hg45-late-quorum-answer.md)
- [HG46: Relays could not forward to old coordinators with a public certificate](hg46-forwarding-with-public-certificate.md)
- [A second start that failed stopped the running archive node](hg47-failed-duplicate-start.md)
- [A relay failover needed a coordinator once a match had moved to an added origin](hg48-old-route-lacks-added-origin.md)
- [A grown cluster refused the grant of its own running match](hg49-learned-cluster-identity.md)
- [HG50: an old removal removed archive nodes that held newer matches](hg50-stale-removal-of-reused-id.md)
- [HG58: A paused member of an external etcd stopped writes](hg58-external-etcd-member-fault.md)
- [HG59: A match with two full origins got no third](hg59-full-replacement-origin.md)
- [HG60 (open): A coordinator that crashed during its rejoin cannot vote](hg60-crash-in-rejoin.md)
- [HG61: A decommission waits while its replacement's disk is full](hg61-decommission-with-full-replacement.md)
- [WA136: removing an unfinished replacement let one lost disk cause a false `data_loss`](wa136-removed-replacement.md)
- [WA137: a restore did not return `starts_at` of a match that had started](wa137-restore-dropped-starts-at.md)
- [WA175: A restore scheduled a deleted match again while archive nodes were slow](wa175-restore-without-answers.md)
- [WA176: A restore returned a `starts_at` that had been cleared](wa176-restore-of-a-cleared-start.md)
- [WA178: A restore schedules a deleted match again while archive nodes are down](wa178-restore-while-archives-are-down.md)
- [WA179: A backup from after a rebuild made `starts_at` unrestorable](wa179-newer-backup-blocks-starts-at.md)
- [WA203: Only the first of several unfragmented MP4 files was published](wa203-concatenated-plain-mp4.md)
- [WA204: After a second loss of etcd, an older backup cannot add `starts_at`](wa204-restored-rebuilt-record.md)
- [WA177: `tuvalo restore` printed wrong counts for coordinators of `3c65ee8`](wa177-restore-counts-of-old-coordinators.md)
- [WA138: matches with a confirmed End were reported as interrupted after a full etcd recovered](wa138-interrupted-after-full-etcd.md)
- [WA147: A rebuild gave a schedule's ID to its older recording](wa147-rebuild-chooses-older-broadcast.md)
- [WA148: A viewer got two broadcasts as one stream](wa148-two-broadcasts-in-one-stream.md)
- [HG110: A returning node of `3c65ee8` ended the viewers of a live match](hg110-returning-old-node-ends-viewers.md)
- [WA149: VP8 from a canvas showed translucent pixels at full intensity](wa149-vp8-translucent-pixels.md)
- [WA159: A slow live pipe whose clock stopped was recorded too short](wa159-slow-pipe-in-batches.md)
- [WA195: A proxy's JSON answer counted as a success](wa195-json-of-a-proxy.md)
- [WA196: An archive node whose disk hung reported no disk error](wa196-hung-disk-looks-healthy.md)
- [WA197: A coordinator that was cut off confirmed a drain, which stopped the node when the partition ended](wa197-isolated-coordinator-accepts-drain.md)
- [WA198: A replay that waited for a download reported `playing`](wa198-frozen-replay-reports-playing.md)
- [A dead process's delayed heartbeat stopped a restarted node](hg51-delayed-heartbeat.md)
- [HG52: `drain` timed out for a node that lists only some coordinators](hg52-drain-with-partial-coordinator-list.md)
- [HG53: After an outage, a distant publisher never applied a new color space](hg53-distant-publisher-keeps-color-space.md)
- [HG62: A CDN's own error ended a replay](hg62-error-page-of-a-cdn.md)
- [HG63: The browser's replay stayed on a CDN with a truncated segment](hg63-truncated-segment-of-a-cdn.md)
- [HG54: A node without its segment directory stayed ready](hg54-removed-segment-directory.md)
- [HG55: A full disk and a distant node stopped live playlists](hg55-lagging-node-stops-playlist.md)
- [HG66: a truncated or expired public certificate replaced the valid one](hg66-invalid-public-certificate.md)
- [HG67: the documented growth to three coordinators left the first as a single point of failure](hg67-growth-omits-other-nodes.md)
- [HG68: an archive node kept running after its index had panicked](hg68-recovered-index-panic.md)
- [HG70: A node with a full disk blocked a new disk, or its own decommission](hg70-full-node-refuses-manifest.md)
- [HG71 (open): A disk that stays unwritable blocks a new disk, or its own decommission](hg71-unwritable-disk.md)

## Bugs: other broken promises

- [BP1: fast viewers lost frames when motion followed a still picture](bp1-motion-after-still-picture.md)
- [BP3 (narrowed): a distant viewer loses frames when its relay and its standby's fail at once](bp3-two-relays-at-once.md)
- [BP5: a relay missed a full public link beside a private network](bp5-public-link-beside-private-network.md)
- [BP6: wrong estimates shed or refused healthy viewers](bp6-wrong-overload-estimates.md)
- [BP8: a minority lowered the bitrate while another relay was silent](bp8-silent-relay-lowers-bitrate.md)
- [BP9: Firefox emitted extra keyframes under 500 ms apart](bp9-firefox-bitrate-keyframes.md)
- [BP10: a match that ended just after an adoption saved nothing](bp10-end-after-adoption.md)
- [BP11: after an adoption, a reconnecting encoder needed a coordinator](bp11-reconnection-after-adoption.md)
- [BP12: Viewers missed the first GOP after a source restarted](bp12-source-restart.md)
- [BP13: waiting viewers missed the first GOP from other origins](bp13-waiting-viewers-miss-first-gop.md)
- [BP14: A closed publisher took a grant](bp14-closed-publisher-takes-grant.md)
- [BP15: The token function was not called after some refusals](bp15-token-function-after-refusal.md)
- [BP16: The browser's replay bypassed the CDN](bp16-replay-bypasses-cdn.md)
- [BP17: watch --wait exited with two coordinators down](bp17-waiting-viewer-exits.md)
- [BP18: a removed archive ID was accepted after a restore](bp18-removed-ids-in-backups.md)
- [BP19: a publisher without `starting` bypassed the origin's limits](bp19-max-matches-bypassed.md)
- [BP20: Firefox needed over 20 s to reconnect](bp20-firefox-reconnects-late.md)
- [BP21: A truncated token.pub was accepted](bp21-truncated-token-keys.md)
- [BP22: rescheduling did not lower the reserved bitrate](bp22-rescheduled-bitrate.md)
- [BP23: Rotating the token key stopped the demo matches](bp23-demo-key-rotation.md)
- [BP24: Input above the rate limits was delayed silently](bp24-excess-rate.md)
- [BP25: Six valid H.264 containers were refused](bp25-valid-containers.md)
- [BP26: recording.mp4 accepted a from after the last frame](bp26-from-after-last-frame.md)
- [BP26: concurrent requests exceeded the limit of scheduled matches](bp26-schedule-limit.md)
- [BP26: a standby's Report got the wrong code, and headers could exceed their limit](bp26-standby-report-and-header-limit.md)
- [BP27: The manual contradicted itself in 14 places](bp27-contradictory-manual.md)
- [BP28: a viewer has no standby for a while after the only other relay has restarted](bp28-standby-after-restart.md)
- [BP32: Ctrl-C on a pipeline often left the match open](bp32-interrupted-pipeline.md)
- [BP33: `--end-at-eof` ignored a sender that stopped within a frame](bp33-end-at-truncated-pipe.md)
- [BP34: A damaged FLV tag size ended the input](bp34-flv-tag-size.md)
- [BP35: a restore listed decommissioned nodes that could not be removed](bp35-nodes-removed-after-backup.md)
- [`remove-node` refused after a surviving replica had restarted](bp36-removal-after-restart.md)
- [BP37: Timestamps one tick apart were refused as over 240 fps](bp37-timestamps-one-tick-apart.md)
- [BP38: A match without a frame counted as one more parent](bp38-downlink-empty-parent.md)
- [BP39: A slow token function delayed a failover](bp39-slow-token-delays-failover.md)
- [BP40: a relay showed a coordinator's internal address](bp40-reset-shows-internal-address.md)
- [BP41: a waiting viewer gave up after a slow answer](bp41-waiting-viewer-exits.md)
- [BP42: playlists used a relay's connections for grants](bp42-playlists-use-priority-connections.md)
- [BP43: Repeats that were 1 ms apart stopped `publish`](bp43-millisecond-ticks.md)
- [BP44: A download on slow links kept returning to a paused archive node](bp44-slow-nodes-after-paused-node.md)
- [BP45: Viewers that failed over counted twice for ten minutes](bp45-moved-viewers-counted-twice.md)
- [BP46: A snapshot of etcd brings removed archive nodes back](bp46-etcd-snapshot-forgets-removals.md)
- [BP47: A relay that returned briefly let a minority lower the bitrate](bp47-brief-return-of-a-relay.md)
- [BP48: Still pictures kept a viewer from recovering](bp48-still-pictures-prevent-recovery.md)
- [BP2 (narrowed): frames arrive late on slow links](bp2-late-frames.md)
- [BP7: a failover to nearly full relays cost frames](bp7-failover-to-full-relays.md)
- [BP30 (narrowed): distant viewers with packet loss miss frames](bp30-distant-lossy-viewers.md)
- [BP31 (open): a keyframe that takes 2 s on a fast link costs its GOP](bp31-keyframe-exceeds-link.md)
- [BP53: one lost packet cost a nearby joiner its first GOP](bp53-joiner-with-packet-loss.md)
- [BP49: Waiting viewers missed the first GOP of a live pipe](bp49-first-gop-of-a-pipe.md)
- [BP50: A signal between two epochs left the match open](bp50-signal-between-epochs.md)
- [BP51: Two relays that returned in turn let a minority lower the bitrate](bp51-two-relays-return-briefly.md)
- [BP52: A fast pipe with a slow start got a false age](bp52-fast-pipe-gets-false-age.md)

## Bugs: tests

- [T1: `TestBrowserSite/CardOrder` waited for frames of a match without an encoder](t1-card-order.md)
- [T1: A viewer of a keyframe-only stream never caught up](t1-keyframe-only-stream.md)
- [T1: `network_public_link` lost a fast viewer's frames](t1-public-link.md)
- [T1: `TestBacklogCountsAMatchWhileItIsCopied` saw a backlog of 0](t1-repair-backlog.md)
- [T1: Repeated runs of the real-time tests](t1-repeated-runs.md)
- [T1: `TestBrowserReplayPages/Rewind` timed out](t1-rewind.md)
- [T2 (narrowed): the scheduler's properties fail beyond their default seeds](t2-scheduler-seeds.md)
- [T3: the checker excused late frames of any age](t3-late-frame-exemptions.md)
- [T9 (narrowed): the checker excused more frame loss than a fault must cause](t9-frame-loss-exemptions.md)
- [BP78 (narrowed): a failover beyond a round trip of 300 ms costs frames](bp78-failover-beyond-300-ms.md)
- [BP79: a failover rarely costs a distant joiner on a narrow link frames](bp79-joiner-failover-on-narrow-link.md)
- [`TestOperatorSequences` missed reintroduced data-loss faults](t4-operator-sequences.md)
- [T6: etcd's database sometimes kept its old records](t6-database-does-not-shrink.md)
- [T7: `TestFindEndedMatchesNeedsOneNodeAndSealsNothing` failed on busy cores](t7-find-ended-matches.md)
- [T8: `TestOperatorSequences` reported a deletion without a reason](t8-operator-sequence-deletion.md)
- [LD28: a restored coordinator made retention delete a newer match first](ld28-restored-end-reorders-retention.md)
- [LD29: one wrong clock made retention delete a newer match first](ld29-wrong-clock-reorders-retention.md)
- [LD53: one host's wrong clock made retention delete new matches while another host was down](ld53-wrong-host-clock.md)
- [LD54: the correction of future ends backdated right ones, and retention deleted those matches](ld54-end-correction-backdated-matches.md)
- [LD42: a number with a leading zero was read as octal](ld42-octal-flags.md)
- [LD58: A restored coordinator outvoted the newest log although all three ran](ld58-restored-coordinator-election.md)
- [LD70: After a coordinator's restart, a minority of fast clocks made retention delete new matches](ld70-forgotten-nodes-clock-majority.md)
- [LD72: A start trusted records that only the page cache held](ld72-start-trusts-the-page-cache.md)
- [LD71: A starting coordinator with a slow clock dated an end too early, and retention deleted the match](ld71-starting-coordinator-backdates-end.md)
- [LD82: With very short GOPs, a publisher discarded its whole full buffer instead of saving it](ld82-discard-never-backfills.md)
- [T13: some tests were less strict than in `3c65ee8`](t13-tests-that-lost-strictness.md)
- [T14: the distant browser's failover test lost frames in CI](t14-distant-browser-on-busy-cores.md)
- [T17: two tests failed on busy cores although the coordinators were right](t17-coordinator-tests-on-busy-cores.md)
- [T18: two archive tests closed their writer before the third node had connected](t18-writer-closes-before-the-third-node.md)
- [T19: a test counted too many connections on busy cores](t19-connections-of-refused-requests.md)
- [T20: the race detector's pass of CI needed every core](t20-race-pass-needs-every-core.md)
- [T21: a test of allocations waited for a withheld frame](t21-allocation-test-without-acks.md)
- [T42: Scenarios under the race detector lost frames at their joins](t42-relays-without-cpu-at-joins.md)
- [T43: The outage of `network_uplinks` could precede its viewers' first frame](t43-uplink-outage-precedes-first-frame.md)
- [T35: a check of the tests that changed after `05e1b9a`](t35-changed-tests.md)
- [HG69: a viewer waits for a match that ended without coordinators (open)](hg69-late-viewer-without-coordinators.md)
- [HG105: A slow external etcd with several endpoints gave no quorum](hg105-slow-external-etcd.md)
- [HG106: One paused relay failed requests to the relays' shared name](hg106-paused-relay-in-shared-name.md)
- [HG122: Concurrent joins failed behind a paused relay of the shared name](hg122-concurrent-joins-behind-a-paused-relay.md)
- [HG116: One hung call of the token source stopped a Go replay](hg116-hung-token-call-stops-replay.md)
- [HG123: One hung call of the token source stopped a Go viewer that waited for its match](hg123-hung-token-call-stops-waiting.md)
- [HG124 (open): A viewer that asks only coordinators keeps a ticket with one relay while they are down](hg124-one-relay-ticket-without-coordinators.md)
- [HG107: `--token-file` was refused while `TUVALO_TOKEN` was set](hg107-token-file-and-variable.md)
- [HG108: A public certificate without its issuer replaced the valid one](hg108-chain-without-its-issuer.md)
- [HG118: `--token-file` failed for a pipe](hg118-token-from-a-pipe.md)
- [HG119: Conflicting token flags had another exit status](hg119-token-flags-exit-status.md)
- [HG120: A valid chain with a SHA-1 cross-certificate was not reloaded](hg120-sha1-cross-certificate.md)
- [HG121: A chain with a SHA-1 intermediate replaced a valid certificate](hg121-sha1-intermediate.md)
- [HG109: A replay stayed on a CDN that answered `index.json` with other JSON](hg109-cdn-answers-other-json.md)
- [HG112 (open): without credentials, a browser's CORS request for a recording fails](hg112-redirected-cors-request.md)
- [HG111: Webhooks stayed on a dead HTTP/2 connection](hg111-webhooks-on-dead-connection.md)
- [HG126: `tuvalo decommission` and `tuvalo drain` stayed with a coordinator that was cut off](hg126-commands-stay-on-cut-coordinator.md)
- [HG127: `tuvalo remove-node` failed right after `tuvalo drain`](hg127-removal-after-drain.md)
- [HG128: `tuvalo decommission` failed at its last step on a large archive](hg128-decommission-of-large-archive.md)
- [WA180: `tuvalo drain` reported a running node as drained](wa180-drain-awaits-previous-process.md)
- [BP4 (open): An origin's failure costs frames on a lossy uplink](bp4-origin-failover-on-lossy-uplink.md)
- [HG115: A relay refused a segment that another relay had just listed](hg115-segment-listed-by-another-relay.md)
- [BP58: departed viewers kept the bitrate from falling](bp58-standby-keeps-departed-viewers.md)
- [BP59: a failover at the end of a still picture costs frames (narrowed)](bp59-failover-after-still-picture.md)
- [BP70: `too_slow` alternated with `reconnecting`](bp70-too-slow-flickers.md)
- [BP84: With `simulate-kbps`, a closed connection blocked the link for half a minute](bp84-simulated-link-keeps-closed-backlog.md)
- [BP85 (open): The rings briefly exceed `--ring-memory-mib`](bp85-rings-exceed-their-budget.md)
