# HG124 (open): A viewer that asks only coordinators keeps a ticket with one relay while they are down

**Found by** a model, on real processes. Two viewers joined while one of two relays was down. That relay returned, the only coordinator was killed 1.5 s later, and the other relay 15 s after that.
The viewer that had the relays' URLs moved to the remaining relay. The one that had only the coordinator's URL froze until the coordinator returned.

**Cause.** A viewer renews its ticket only at the URLs that it was given, and [PeerAvailable](bp28-standby-after-restart.md) names no relay.

**Why it stays open.** The viewer could ask its current relay for the ticket. That was not implemented: ticket requests run one at a time, so in the Go client a hung relay
would delay the next request to a coordinator by 15 s.

**Test.** `TestKnownBugHG124ViewerOfACoordinatorKeepsATicketWithOneRelay` is expected to fail.
