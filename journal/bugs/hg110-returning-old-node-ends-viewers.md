# HG110: A returning node of `3c65ee8` ended the viewers of a live match

**Found by** an independent model tester, on [the fix of LD3](ld3-restored-schedule-key.md). A node of `3c65ee8` that was down at a schedule's start returned, and ended viewers of the live match.

**Cause.** Only live nodes counted as old.

**Fix.** A node counts with the release that it had when it was last heard.

**Test.** `TestChooseStartKey`, whose case for such a node had expected the bug, failed before the fix.

**Rerun.** The tester's script passes on real processes, with a coordinator and with a relay.

**Limit.** A coordinator does not know the release of a node that has been down since before its own start.
