# HG69: a viewer waits for a match that ended without coordinators (open)

**Found by** an independent model tester, as a lead. Another model reproduced it on real processes.

**Symptom.** The only coordinator was killed, and the encoder then ended its match. Viewers that joined at a relay every 3 s all got the end.
After 15 s without a viewer, 10 of 10 got a ticket, and then neither video nor an end within 5 s.

**Cause.** The relay's last snapshot lists the match as live. The origin and the relay close the stream, with its End, after their `lingerPeriod`.

**Fix.** An origin already kept each End until a coordinator had answered it. It now ends the stream again for a later subscriber, if it had announced that End and knows no later epoch.

**What remains.** The origin keeps that End only in memory. If it stops during the outage, only the archive nodes have it, and the live path does not ask them. The same holds
if the coordinators fail after they have recorded the End, and before the relay's next snapshot. A query of the archive nodes by a relay whose lookups fail was not tried.

**Tests.** `TestLateViewerGetsTheEndOfAMatchThatEndedWithoutCoordinators` fails without the fix, on real processes.
`TestKnownBugHG69ViewerWaitsForAnEndThatItsOriginLostWithoutCoordinators` shows what remains.

**Cost.** None.
