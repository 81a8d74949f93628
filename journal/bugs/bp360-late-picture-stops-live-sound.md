# BP360: A stall of 2.2 s silenced every viewer of an RTMP match for 8 s

**Found by** an independent model tester, who paused an ingest node early in a GOP of 250 frames.

**Cause.** That of HG164: a late sender withheld all tracks until a keyframe. The first fix of HG164 waited whenever pictures continued, and an RTMP encoder cannot be asked for a keyframe.

**Fix.** While pictures continue, both senders wait 600 ms for the keyframe, and then skip to a recent audio or event frame.

**Rejected.** Withholding only the pictures makes the live frames non-consecutive, which the backfill's range does not allow for.

**Cost.** The rest of the GOP is sent live although viewers cannot decode it. The archive needs those frames anyway.

**Tests.** `TestSoundContinuesAfterAnOutageAlthoughNoKeyframeFollows` on seeded uplinks, and `publisher_no_keyframe.txt`. On real nodes, the hole in the sound fell from 8.4 s to 1.95 s.
