# Relays that come and go

Status: current. Package: `internal/session/subscription`.

## Standbys after a change of relays

After two relays were added and one of the first two was stopped, viewers had no standby for 18 to 60 s. A ticket names the relays of the time of the join.
A viewer dialed the stopped relay three times, after delays of up to 9, 9 and 18 s, and only then asked for a ticket. Its fourth dial came up to 36 s later.

| Option | Outcome |
|---|---|
| Relays announce every added peer | Not built. Each added relay would cause a ticket request from every viewer, and few need one |
| Renew the ticket whenever a standby is lost | Not built. After a crash, the requests would arrive with the failover |
| **Renew it when the delayed dial fails, or goes to a relay that has failed before** | The requests are as spread out as the dials. The next dial follows the ticket at once |

A full relay resets handshakes, which looks like a stopped one. So a failed dial renews nothing if the viewer's own relay is busy, or if the ticket is under
a second old, and only the first two dials of a standby can renew. A dial to a vanished host that has never failed still takes its timeout of 8 s.

In `TestDoublingAndHalvingTheRelaysCostsNoFrame`, two of four relays stop together, and half of the viewers know only those. In nine runs, the status showed a standby for
every viewer 8.8 to 11.2 s after the stop, which includes a second or two for heartbeats. In one run of `relay_scaling`, with 2,000 viewers on eight cores, three relays became six, the first three stopped
together, and the busiest survivor was killed 14 s later. No viewer missed a frame, and the longest freeze was 1.1 s.

## Health

A relay that was stopped on purpose stayed `down` for an hour, and any restart was a problem for ten minutes. Both made the cluster `degraded`, so an operator who scaled
down or upgraded saw a warning that no action could remove.

A relay's last heartbeat now says whether it has drained, and it is then `stopped`. One that fails, or dies during its drain, is still `down`. Origins and archive nodes
are too, because records name them. For a heartbeat after the exit, the other coordinators still list the relay as live, so that view is ignored for it.

Restarts stay in the list of problems, since [a crash loop once went unnoticed](cluster-health.md). They lower the level only from the third in ten minutes on, and until the node has run for a minute.
