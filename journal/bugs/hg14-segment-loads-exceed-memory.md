# HG14: Segment loads were outside the memory budget

**Found by** an independent model tester, on the guards. Sixteen requests took a relay with a limit of 512 MiB to 1,131 MiB.

**Cause.** A segment was read and copied before the cache was charged.

**Fix.** The relay reserves the segment's size after its first batch, and packages each batch as it arrives.

**Test.** `TestSegmentIsChargedToTheCacheBeforeItIsRead`. It failed without the fix.

**Rerun.** The peak is 222 MiB, and 251 MiB in the control.

**Cost.** A segment of over 2 MiB needs one more request to the archive's index.
