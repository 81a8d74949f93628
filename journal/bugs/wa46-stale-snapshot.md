# WA46: a relay answered from a stale snapshot

Two independent model testers found this, one on the clients and one on the core.

**Symptom.** A relay that was cut from the coordinators listed a deleted match as live, omitted a live one, and stayed ready.
Behind a load balancer, 2 of 6 viewers of a new match got no frame in 49 s.

**Cause.** The relay ignored its snapshot's age, and could not tell its own partition from an outage of all coordinators.

**Fix.** Lists and descriptions need a snapshot that is under 5 s old. The age counts from the request for the update, and includes the updates that
the relay has yet to fetch. A relay with an older snapshot [probes other nodes](../../internal/joins/README.md#the-snapshot). It forwards everything
through a relay that has a current snapshot, and fails its public `/readyz` if it is isolated. Otherwise it still issues tickets.
If every relay is cut from coordinators that keep running, a ticket can therefore still be for an earlier match with the same ID.

**Tests.** `TestStaleSnapshotGivesOnlyTicketsAndOnlyWithoutACurrentPeer`, `TestIsolatedRelayIsNotReadyAndClosesConnections` and
`TestUpdateFromABacklogIsNotCurrent` fail when the age is ignored. Both scripts and their controls pass, and all 6 viewers got video.
`joins_without_coordinators` passed with 6 matches and 480 viewers on 4 cores.

**Cost.** While no coordinator runs, relays answer lists and descriptions with `unavailable`, and each sends about four probes per second.
Relays should reach each other's public ports. There are two new response headers, which older nodes ignore.

**Why the rest has no fix.** A relay that reaches no coordinator and no relay with a newer snapshot sees the same whether the coordinators have stopped, or run behind
a partition and have deleted the match. In the first case it must issue the ticket, because joins are promised to work without coordinators. Asking the origins would
only move the limit to a partition that includes them.

**Safe default.** The two histories are: (1) every coordinator has stopped, and the match is live; (2) the coordinators run behind a partition, and the ID names a new match. The relay issues
the ticket in both, and marks it as `stale`. A viewer renews a stale ticket after 3 s without a first frame, at intervals that double up to 32 s, and moves if the new ticket has another
incarnation. It also renews the ticket once if it leads to an end. In history 1 that costs a few ticket requests while the encoder is silent. In history 2 the viewer reaches the new match once any issuer knows it.
`TestTicketFromAStaleSnapshotIsMarked`, `viewer_stale_ticket.txt` and `TestViewerWithoutAFrameFollowsItsIDFromAnEarlierMatch` replace the expected failure.
