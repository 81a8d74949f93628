# BP53: one lost packet cost a nearby joiner its first GOP

**Found by** kernel-link runs for [BP2](bp2-late-frames.md). A viewer at a round trip of 22 ms with 1% loss showed its first keyframe, and then missed 52 frames.
Of 540 viewers that joined 1.4 to 1.5 s after a keyframe, one showed it before those changes too.

**Cause.** A cached keyframe had to leave five round trips and acknowledgement intervals, which nearby is only 210 ms. A loss in the first flights costs
a retransmission, and raises the margin by up to 300 ms, because few packets have been counted. The frames after the keyframe then expired.

**Fix.** A cached keyframe leaves at least 330 ms.

**Test.** `TestPacketLossCostsNearbyJoinersNoFrame` had 3 violations among its 6,000 viewers without the fix.

**Cost.** A viewer within about 45 ms waits for the next keyframe up to about 200 ms sooner in the GOP.

**What remains.** With 3% loss, 7 of those viewers still miss frames, instead of 46. A slack of 400 ms ended that, but nearby joiners then waited
longer than the 700 ms of `TestNearbyFastJoinersHardlyWaitForAKeyframe`. The README lists it with [BP30](bp30-distant-lossy-viewers.md).

## The margin after the first loss

That test passed only with its 6,000 viewers: 14 of 60,000 missed frames. In the traces, the link was idle and the next frame had about 0.3 s left. The relay dropped it,
because two losses among 80 packets made the margin larger than that.

A nearby link that shows random loss, no queue and no lasting slowness now keeps only the margin for jitter and control messages. Its frames have a Deadline.
None of the 60,000 misses a frame. Requiring a rate above the stream's left 3, because the retransmission lowers the measured rate.

| `BenchmarkNearbyJoiners`, viewers of 15,000 that miss frames | 1% loss | 2% | 3% |
|---|---|---|---|
| Before | 10 | 36 | 78 |
| After | 0 | 5 | 16 |

Behind token buckets, 9 of 10,000 viewers that ignore Deadline get a late frame, as before. `TestKnownBugBP30PacketLossCostsNearbyJoinersFrames` shows the remainder.
