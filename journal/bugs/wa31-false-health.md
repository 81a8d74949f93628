# WA31: The status reported a false outage, or health while every viewer was frozen

**Found by** an independent model tester, on monitoring.

**Cause.** A coordinator that had been paused took its own silence for that of all nodes. The health assessment ignored whether viewers got video.

**Fix.** A coordinator that hears no other node reports `unknown`, and time without video counts as an outage.

**Tests.** `TestCoordinatorReportsNoOutageAfterItsOwnPause`, and the cases "isolated" and "frozen viewers" of `TestAssessCluster`.

**Cost.** None.

## A paused relay, and viewers without a standby

**Problem.** A relay that resumed after a pause of 14 s counted the pause as its viewers' frozen time, although they had moved within 0.4 s and missed nothing. The status
reported an outage. It also said `Relay failover: ok` while no viewer had a standby, because that verdict compared only capacities.

**Options.** Discarding every span in which a session did not run would hide a real freeze, as in a cluster with one relay. The two cases differ just after the pause: the close of a
viewer that has moved is already in the socket. So the meter holds back any span of over 500 ms without a frame or a poll, and counts it as a freeze only if the viewer still plays 1 s later.
The failover verdict is degraded while over a tenth of the viewers have no standby. A threshold of zero would flap with every join.

**Tests.** `TestStallOfTheRelayIsAFreezeOnlyForAViewerThatStays`, and the case `no standby` of `TestFailoverAssessment`.
