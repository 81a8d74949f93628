# HG20: `publish` conflicted with its own previous epoch

**Found by** an independent model tester, on the connectors. At a change of color space, it exited with
`encoder_active`.

**Cause.** It asked for the next grant before the origin had seen its connection close, and took the refusal as final.

**Fix.** After closing its own epoch, it retries that refusal for 6 s, and outages without limit.

**Test.** `TestNewEpochOutlastsTheCommandsOwnConnection` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
