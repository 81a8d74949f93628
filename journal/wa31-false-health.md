# WA31: The status reported a false outage, or health while every viewer was frozen

**Found by** an independent model tester, on monitoring.

**Cause.** A coordinator that had been paused took its own silence for that of all nodes. The health assessment ignored whether viewers got video.

**Fix.** A coordinator that hears no other node reports `unknown`, and time without video counts as an outage.

**Tests.** `TestCoordinatorReportsNoOutageAfterItsOwnPause`, and the cases "isolated" and "frozen viewers" of `TestAssessCluster`.

**Cost.** None.
