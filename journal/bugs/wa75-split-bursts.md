# WA75: Bursts that arrived in parts stretched a recording

**Found by** an independent model tester, on the fixes of replays and inputs. 20 s with timestamps of arrival were
recorded as 47.5 s.

**Cause.** The fix of WA58 judged each run of repeats alone. A part of a burst has no gap beside it, so it counted as a
stopped clock.

**Fix.** A stopped clock is now recognized only after ten regular steps. The spacing of repeats is the input's progress
per frame from one long step to the next, which does not depend on how a burst is split. This replaces the mean of WA12
and the runs of WA58.

**Test.** `TestTimestampsOfSplitBurstsStayNearTheInput` tries 300 seeded patterns, and failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
