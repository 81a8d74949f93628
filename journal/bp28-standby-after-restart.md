# BP28 (open): a viewer has no standby for a while after the only other relay has restarted

**Shown by** the simulation's `TestKnownBugBP28RelayFailureAfterTheOtherRestartedCostsFrames`, which is still an expected failure.
A distant viewer loses frames if its relay fails before it has a standby again.

**First cause, open.** The delay between standby dials doubles up to 72 s while the other relay is down. An attempt limited it to 2 s.
The table counts the seeds, of 20, that had a violation.

| Outage | Time until the second fault | Limit of 72 s | Limit of 2 s |
|---|---|---|---|
| 8 s | 4 s | 5 | 0 |
| 8 s | 12 s | 0 | 0 |
| 30 s | 40 s | 1 | 0 |

It was not kept. It fails `TestRefusedStandbysTryEachCandidateAndBackOff`, because viewers then keep dialing full relays, which often reset a connection just as a dead one does.
Also, Chromium delays every new WebSocket of a process by 1 to 5 s once 16 have failed for each that opened (its `websocket_throttler.cc`; read, not measured).
That would delay failovers too. A fix needs a cheap signal that the relay is back, such as a message from the current relay.

**Second cause, fixed.** It was found by reading the code. Failed standbys cause a ticket request, and tickets omit a dead relay. With one candidate, the viewer dialed no standby
and requested no ticket until its next fault. The simulation hides this, because its tickets list dead relays too. Beyond a round trip of 150 ms, a viewer whose ticket has shrunk to one relay
now asks again, at intervals that double up to 32 s. Nearer viewers do not, which spares the only relay their requests. Nor do viewers who joined during the outage.

**Test.** `web/testdata/sessions/viewer_standby_single_relay.txt` runs in both languages. It failed without the Go change. Neither cause was run on real processes.

**Cost.** Such a viewer requests one ticket every 32 s for as long as the cluster has one relay.
