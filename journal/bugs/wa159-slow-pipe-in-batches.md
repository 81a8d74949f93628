# WA159: A slow live pipe whose clock stopped was recorded too short

**Found by** an independent model tester, on the fix of WA96. At under 10 frames/s, the timestamps stopped for 8 s while frames arrived two or more at a time. 24 s were recorded as 16 s, and before that fix as 16 to 22 s.

**Cause.** Repeats of a live input got only the shorter of two waits, which is 0 for every frame of a batch.

**Fix.** They get the input's frame interval while they are more than that interval behind the real time since the timestamps last advanced.

**Test.** `TestStoppedClockKeepsTheDurationOfASlowLiveInputThatArrivesInBatches` failed before the fix.

**Rerun.** On real processes, 24 s are now recorded as 20 to 24 s, depending on the size of the batches.

**What remains.** If the stop begins within a batch, the recording is short by up to that batch. ffmpeg's Matroska always has batches of seconds, and gives 15.5 s at 2 frames/s, as before
the fix of WA96. Counting all real time instead of only the waits for the input changed neither result. `TestKnownBugWA159LargeBatchShortensASlowLiveInput` (now `TestStoppedClockKeepsTheDurationOfASlowLiveInputThatArrivesInBatches`) was expected to fail.

## Outcome

With the [timeline rule](../decisions/timeline-rule.md), repeats in batches get the median interval of their neighbors. The test above now has the input of the expected failure.
