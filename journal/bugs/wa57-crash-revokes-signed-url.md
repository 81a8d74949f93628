# WA57: Archive crashes made a signed URL refuse earlier frames

**Found by** an independent model tester, on the operator's tools. After each node had crashed once, `media.m3u8` answered 401.

**Cause.** The capture time was the time of indexing, which recovery and repair renew.

**Fix.** Repair records an unfinished match's last frame and the time in the manifest, every three minutes.

**Test.** `TestURLTokenReachesEarlierFramesAfterEveryNodeHasCrashed`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** The manifest has up to 141 `capture_bounds`.

## The last three minutes

Those bounds left three minutes uncovered, and all of a coordinator outage.

**Fix.** A start dates the frames after the last checkpoint by their segment's modification time. That covers a limit that passes while the nodes are down.

**Test.** `TestIndexTimeAfterACrashIsBetweenTheCommitAndTheCrash` and `TestURLTokenReachesRecentFramesAfterAPowerLoss`, which was an expected failure.

**An attempt that was undone.** A checkpoint every 30 s narrowed the rest to that time. `TestNodesReleaseResourcesAfterChurn` then failed under the race detector,
with an archive node's heap at 20 MB instead of at most 11. That test had caused no checkpoint before. Pebble's race build puts its memtables and cache
on the Go heap in a random half of the processes (`useGoAllocation`). In a repetition, the heap profiles of two of three nodes had 6.5 MiB from its `manual.New`, and the third had none. A new attempt needs a test that measures Pebble's memory apart.

**What remains.** If the limit passes between the last capture bound and the crash, the URL refuses the frames since that bound.
An exact time would need a new record in the segments, which `3c65ee8` takes for damage, or a manifest for every GOP.

## The time is in the record

**Fix.** Segment format 3 stores when the origin received each frame, and the index uses that time. A crash, a rebuilt index and a repair
therefore give the same time. Frames of earlier formats keep the bounds above.

**Options.** The plan was a time on keyframes alone. That leaves the last GOP of each epoch without a bound, because no later keyframe follows it before the limit,
and timestamps cannot fill in, because the encoder chooses them. A time on every frame costs 8 bytes, which is 0.08% at 2.5 Mbit/s and 30 frames per second.

**Test.** `TestURLTokenReachesEarlierFramesAfterACrashThatFollowsItsLimit` replaces the expected failure.
