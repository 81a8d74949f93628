# WA12: Repeated timestamps stretched a recording

**Found by** an independent model tester, on the connectors. 30 s from a source that stamps bursts of frames alike were
recorded as up to 58 s.

**Cause.** From the second repeat on, each counted as a restart, and moved all later frames.

**Fix.** Repeats leave the offset alone, and are spaced by the input's mean interval per frame. The last step is no
estimate of that, because it spans a whole burst.

**Test.** `TestBurstsWithOneTimestampKeepTheDuration` failed before the fix.

**Rerun.** The tester's script and its control pass with `--end-at-eof`, which they need since the end of a pipe leaves
the match open.

**Cost.** None.
