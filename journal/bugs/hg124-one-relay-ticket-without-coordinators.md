# HG124: A viewer that asks only coordinators kept a ticket with one relay while they were down

**Found by** a model, on real processes. Two viewers joined while one of two relays was down. That relay returned, the only coordinator was killed 1.5 s later, and the other relay 15 s after that.
The viewer that had the relays' URLs moved to the remaining relay. The one that had only the coordinator's URL froze until the coordinator returned.

**Cause.** A viewer renewed its ticket only at the URLs that it was given, and [PeerAvailable](bp28-standby-after-restart.md) names no relay.

**Fix.** If a renewal fails with `unavailable`, both clients ask the relay of their working connection. Only a ticket counts as its answer, so its refusal cannot end a viewer.
This was first rejected, because ticket requests run one at a time and a hung relay would delay the next by 15 s. A silent relay is not asked, and the request has 2 s.

**Tests.** `TestViewerOfAFailedCoordinatorLearnsOfASecondRelayFromItsFirst` and a case of `live-source.test.js` replace the expected failure.

**Cost.** While the coordinators are down, relays get the renewals of their viewers.
