# BP17: watch --wait exited with two coordinators down

**Found by** an independent model tester, on the clients and connectors. 12 to 15 of 20 viewers exited.

**Cause.** The client returned the last error, which was no answer.

**Fix.** Earlier work made any server's answer take precedence.

**Test.** `TestWaitingViewerOutlastsTwoCoordinatorsThatAreDown` is new, and fails if that precedence is removed.

**Rerun.** 0 of 20 viewers exit.

**Cost.** None known.
