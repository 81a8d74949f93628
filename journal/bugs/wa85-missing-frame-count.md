# WA85: `match.saved` counted too few missing frames

**Found by** an independent model tester, on the core. A gap ended within a GOP. The replay lacked 30 frames, but `missing_frame_count` was 2.

**Cause.** The stored frames between a gap and the next keyframe counted as present, although they are never confirmed, and HLS and MP4 omit them.

**Fix.** For an epoch with a gap, the coordinator asks an archive node for the keyframes.

**Test.** `TestFramesBetweenAGapAndTheNextKeyframeCountAsMissing`. It failed without the fix.

**Rerun.** `saved_webhook_undercounts_gap.py` passes.

**Cost.** Coordinators may now list keyframes. Archive nodes must be upgraded first, as they are in a rolling upgrade.

The difference after a gap of T1 frames was [WA100](wa100-t1-gap-differs-between-resources.md).
