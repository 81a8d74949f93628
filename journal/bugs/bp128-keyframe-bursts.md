# BP128 (partly fixed): admission ignored that keyframes leave at once

**Found by** an independent model tester. With keyframes of 500 kB every 10 s, a relay within `--max-egress-mbps` froze its first viewers for up to 11 s.

**Cause.** A reservation had only the mean rate.

**Fix.** Each viewer of the match with the largest burst [reserves](../decisions/peak-reservations.md) the rate at which the largest recent keyframe leaves within 1 s. With 0.8 s, the relay admitted 28 viewers, and with 1 s 35. Neither run lost a frame.

**Test.** `TestOnlyTheMatchWithTheLargestBurstReservesIt`.

**Wrong guess.** The first version also refused failovers for the burst, so that 15 of 25 viewers lost their video to an estimate, even on an unlimited link. Failovers now ignore it.
On a link that the bursts do overflow, the survivor then sheds about as many, and its own viewers missed 0 and 34 frames in two runs, against 133 before either fix.

**What remains.** A second model tester showed that viewers who wait for a match are admitted before any keyframe: 56 instead of 34, and the first 25 missed about 3,000 frames.
The check of resuming viewers does not suit them. Each session raises its own rate when it runs, so the oldest would be refused first. It needs one pass over all waiting viewers, which was not tried.
`TestKnownBugBP128WaitingViewersAreNotCheckedAtTheFirstKeyframe` is expected to fail.

**Cost.** That relay holds 35 viewers instead of 57. A match whose keyframes are smaller than one second of its stream is not affected.
