# HG116: One hung call of the token source stopped a Go replay

**Found by** an independent model tester, who read the fix of [HG123](hg123-hung-token-call-stops-waiting.md).

**Cause.** A replay renewed its ticket with the caller's context, which may have no deadline.

**Fix.** Every ticket after the first gets its token as a viewer's renewal does.

**Test.** `TestReplayRepeatsAHungCallOfTheTokenSource` failed before the fix. The case was not run on real processes.

**Cost.** The limit of 85 s for the token source now applies to those renewals too.
