# HG69: a viewer waits for a match that ended without coordinators (open)

**Found by** an independent model tester, as a lead. Another model reproduced it on real processes.

**Symptom.** The only coordinator was killed, and the encoder then ended its match. Viewers that joined at a relay every 3 s all got the end.
After 15 s without a viewer, 10 of 10 got a ticket, and then neither video nor an end within 5 s.

**Cause.** The relay's last snapshot lists the match as live. The origin and the relay close the stream, with its End, after their `lingerPeriod`.

**Fix.** An origin already kept each End until a coordinator had answered it. It now ends the stream again for a later subscriber, if it had announced that End and knows no later epoch.

**Second fix.** The coordinators can also fail after they have recorded the End, and before the relay's next snapshot. The origin now keeps a recorded End for subscribers,
until the coordinators record another one over a minute later. Reporting each End a second time would be simpler, but would let origins change etcd long after a match.

**What remains.** The origin keeps that End only in memory. If it stops during the outage, only the archive nodes have it, and the live path does not ask them.

**Failed attempt.** A relay whose lookups failed asked the archive nodes, and ended the stream if two of them held the same End. An independent model tester showed a false End
with `false_end.py`, in 3 of 3 runs. An End had reached only one node, the other two had sealed its epoch, and the next epoch had been granted. Repair then copied the End to all three.
Ignoring the Ends of sealed epochs is not enough, because an epoch can also be granted without an archive quorum, and so without a seal. The archive nodes have no record of such
a grant until its first frame arrives. The change was reverted, because a viewer that waits is better than a false End.

**Tests.** `TestLateViewerGetsTheEndOfAMatchThatEndedWithoutCoordinators` and `TestLateViewerGetsTheEndThatACoordinatorRecordedJustBeforeItFailed` fail without their fixes, on real processes.
`TestKnownBugHG69ViewerWaitsForAnEndThatItsOriginLostWithoutCoordinators` shows what remains.

**Cost.** None.
