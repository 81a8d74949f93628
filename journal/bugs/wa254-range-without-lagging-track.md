# WA254: A range succeeded without saved pictures if the audio led

**Found by** an independent model tester. With two nodes down, `replay?to=5900000us` ended with `ReplayEnd` and lacked 12 saved pictures.

**Cause.** When the stored frames of an epoch ended, one track beyond `to` made the range complete. That skipped the proof that no absent frame was saved, and the report of a lost tail.

**Fix.** The end of an epoch's stored frames always gets that check. Only both tracks beyond `to`, or one by the greatest skew, end a range without it.

**Test.** `TestRangeFailsIfOnlyAbsentNodesHaveTheEndOfOneTrack` failed without the fix, with either track ahead. The tester's script now gets `unavailable`.

**Cost.** A range that ends within the skew of the last stored frame needs the same answers as a whole replay.
