# BP28: a viewer has no standby for a while after the only other relay has restarted

**Shown by** the simulation. A distant viewer loses frames if its relay fails before it has a standby again.

**First cause.** The delay between standby dials doubles up to 72 s while the other relay is down. An attempt limited it to 2 s.
The table counts the seeds, of 20, that had a violation.

| Outage | Time until the second fault | Limit of 72 s | Limit of 2 s |
|---|---|---|---|
| 8 s | 4 s | 5 | 0 |
| 8 s | 12 s | 0 | 0 |
| 30 s | 40 s | 1 | 0 |

It was not kept. It fails `TestRefusedStandbysTryEachCandidateAndBackOff`, because viewers then keep dialing full relays, which often reset a connection just as a dead one does.
Also, Chromium delays every new WebSocket of a process by 1 to 5 s once 16 have failed for each that opened (its `websocket_throttler.cc`; read, not measured).
That would delay failovers too.

**Second cause.** It was found by reading the code. Failed standbys cause a ticket request, and tickets omit a dead relay. With one candidate, the viewer dialed no standby
and requested no ticket until its next fault. The simulation hides this, because its tickets list dead relays too. Beyond a round trip of 150 ms, a viewer whose ticket has shrunk to one relay
now asks again, at intervals that double up to 32 s. Nearer viewers do not, which spares the only relay their requests.

**Fix of the first cause, and of viewers who joined during the outage.** A relay sees in its snapshot when it stops being the only usable one, and sends its viewers PeerAvailable.
They reset the delays of their standby and their ticket requests. The message names no relay, so that a viewer still dials only what a ticket lists.
Viewers who connect in the next 10 s get it too, because their ticket may be older. Clients ignore unknown types, so the protocol's version stays.

**Tests.** `TestRelayFailureAfterTheOtherRestartedCostsNoFrame` fails if the client ignores the message. `viewer_standby_single_relay.txt` and
`viewer_standby_announced_peer.txt` in `web/testdata/sessions` run in both languages.

**Real processes.** Two relays served 30 viewers at 250 to 300 ms on kernel links, half of whom joined while relay 0 was down for 25 s. Relay 1 paused 7 s after that restart.
One run had 5,186 `fast_frame_loss` without the message, and one run had none with it.

**Near viewers and sites.** An independent model tester found two gaps in that fix. Viewers within 150 ms kept their ticket with one relay, and froze for 9 to 11 s
when it fell silent, as in `3c65ee8`. They now renew it after the announcement, when their standby is due or when they dial their only relay again because of silence.
At first every viewer did the latter, also without an announcement. Another tester showed that a pause of 1.3 s then ended all viewers whose fixed token had expired.
And a relay of another site suppressed the announcement, which now also follows a site's second relay.
`viewer_single_relay_near.txt`, `viewer_single_relay_silent_announced.txt` and `TestPeerIsAnnouncedWhenTheRelayStopsBeingAlone` failed before. The tester's scripts pass for Go viewers.
Chromium's failover took 2.2 s instead of 10.2 when the second fault came 10 s after the restart, and 0.3 s in three runs with 15 s. A near viewer's standby can take 10 s to return.

**Cost.** Each viewer of the only relay requests one ticket when a second relay appears, and one every 32 s while its ticket has shrunk to one relay.
A failure in the few seconds that the new standby needs is a second simultaneous fault, as in BP3.
