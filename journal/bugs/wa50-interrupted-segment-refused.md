# WA50: One relay refused a segment that another listed

**Found by** an independent model tester, on the core. An interrupted match's last segment got 503 for 8 s.

**Cause.** The relay reused a record for 10 s.

**Fix.** An unfinished match's record is reused for 1 s, and looked up again for an unknown segment.

**Test.** `TestLastSegmentIsServedRightAfterAnInterruption`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** One lookup per second from each relay for each unfinished match that is being replayed there.
