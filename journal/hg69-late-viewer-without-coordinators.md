# HG69: a viewer waits for a match that ended without coordinators (open)

**Found by** an independent model tester, as a lead. Another model reproduced it on real processes.

**Symptom.** The only coordinator was killed, and the encoder then ended its match. Viewers that joined at a relay every 3 s all got the end.
After 15 s without a viewer, 10 of 10 got a ticket, and then neither video nor an end within 5 s.

**Cause.** The relay's last snapshot lists the match as live. The origin and the relay close the stream, with its End, after their `lingerPeriod`.

**Fix.** An origin already kept each End until a coordinator had answered it. It now ends the stream again for a later subscriber, if it had announced that End and knows no later epoch.

The origin keeps that End only in memory, and forgets it once a coordinator has answered. A relay whose lookup fails therefore asks the archive nodes, if it pulls from the origins and has had no frame.
It ends the stream if two of them hold the same End, which no epoch can follow. A first version used the query for summaries, which [needs a replay URL](sec2-relay-access.md) in a cluster with credentials.
A new request returns only the End, and needs the match's signed route.

**What remains.** If fewer than two running archive nodes have the End, the relay keeps waiting. An End that only one node holds may have been followed by another epoch.

**Tests.** `TestLateViewerGetsTheEndOfAMatchThatEndedWithoutCoordinators` fails without the origin's fix, on real processes. It now kills the archive nodes, so that they cannot answer in the origin's place.
`TestLateViewerGetsTheArchivedEndWithoutCoordinatorsAndOrigins` fails without the relay's. `TestEndIsConfirmedOnlyByAQuorum` and `TestArchiveIsQueriedWithBackoffAndOnlyBeforeTheFirstFrame` cover its parts.
`TestKnownBugHG69ViewerWaitsForAnEndThatItsOriginLostWithoutCoordinators` shows what remains, and so also kills two archive nodes.

**Cost.** Archive nodes have a new internal request, which those of `3c65ee8` refuse. While no coordinator answers, such a relay sends it at most 12 times in a silent match's first minute, and then ever less often.
