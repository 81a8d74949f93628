# Joining in one connection

Status: current. Package: `internal/joins`.

**Problem.** A viewer asked for a ticket, and then needed four round trips before its first chunk. In `main_job`, fast viewers waited 0.31 s
for their first frame and phones 2.0 s. A join cost the relays three TLS handshakes with its standby.

**Design.** The WebSocket handshake carries the Subscribe as a subprotocol, because a browser can set no other header. A relay that carries the match and has
room puts itself first in the ticket. From there on the connection takes the usual path, so tokens, revocations and the spectator delay need no second check.
Every other outcome is a ticket alone, or the request over HTTP, which keeps all rules for errors and retries in one place.

| Question | Answer |
|---|---|
| The first clock sample now includes the handshakes, so frames look 2.5 round trips too old and a Deadline would close the connection | The relay sends chunks, but completes no frame before the first Ping. Clients translate the capture time at the last chunk |
| The scheduler took its first round trip from the Subscribe | It takes it from that Ping, which also crosses any proxy |
| A placer counts each of its tickets once for every relay | A viewer that stays counts once, because the other relays keep their own |
| A Go client with many viewers shared 16 connections for tickets | It still does, from the first server that does not serve its viewer |

## Results

`main_job` on 32 cores, alternately, with this change alone.

| In the order of the runs | Before | After |
|---|---|---|
| Fast viewers' first frame, median in ms | 310, 306, 308 | 255, 253, 251 |
| p99 | 855, 840, 840 | 794, 783, 799 |
| Phones' first frame, median | 1,966, 1,987, 1,987 | 1,884, 1,874, 1,905 |
| p99 | 6,881, 6,840, 6,840 | 6,799, 6,676, 6,799 |
| Relays, CPU seconds | 168.8, 159.5, 164.3 | 160.3, 156.1, 151.1 |
| Time that the virtual CPUs waited for the host, s | 13.6, 2.7, 6.1 | 4.7, 3.5, 2.3 |

By the count of connections, about a third of the joins got a ticket alone. They take six round trips, where the benchmark counted five before, because it
assumes an open connection for the ticket request. With many relays and small matches, that share is larger. Phones gain little, because they
[wait for a keyframe](slow-joiners.md).

The third run counted one refused viewer. Its report was not kept. The likely cause is a viewer that dialed the killed relay and left before its
next attempt: the load generator recorded that failure as an error, which it never did for the first server of a ticket request. It now treats both alike.

## The targets of 150 and 600 ms are missed

At the median round trip of 30 ms, the handshakes and TCP's slow start over a keyframe take five round trips, which is the whole target.

The p99 had risen from 666 to 840 ms because of the [joiner's margin](joiner-failover.md): a viewer that joins late in a GOP skips the cached keyframe. In the model, the p99 without the
handshakes is 606 ms with that margin and 252 ms without it. The margin keeps the promise in a failover and after a lost packet, so it stays.

## The standby still opens at once

Opening it after the first frame would spare a slow link about 5 kB. But in `TestRelayPausesCostNoFrame`, 14 of 100 joiners beyond 120 ms then lost frames.

## In the simulation

Two thirds of the viewers of the random fault schedules join in this way. At first that made three of 4,500 schedules fail. Each time the viewer had
its ticket from HTTP, so the other viewers' timing only exposed an older bug. All 4,500 pass with these fixes.

| Seed | Violation | Cause | Fix |
|---|---|---|---|
| 2440 | A viewer at 47 ms froze for 1.63 s while its relay was throttled | Its standby's relay was a child of that relay, and was starved too when it was pinged. It was healthy 160 ms later, but a standby reports only when it is pinged, so the viewer waited 0.8 s and dialed a third relay | The viewer repeats its Ping while the standby is starved, at growing intervals: at most 10 times before it gives that standby up |
| 1236 | A viewer at 387 ms missed two T1 frames | The padding of its standby shared the link for one round trip, and the relay took that for a saturated link. It excused padding only on a link that it had measured, but beyond 220 ms a joiner asks for it earlier | Beyond 220 ms, a link is reduced after two such round trips |
| 1000231 | A viewer at 389 ms got no picture in the last 13 s of the run | After a gap, each relay began the audio at the oldest frame that could arrive in the first flight. A later one waited for the second flight and missed its Deadline, so the viewer closed the connection, and the next did the same | After a gap, the first audio frame leaves one more round trip |

The guess that 1236 belonged to T2 was wrong. The model sends each message in a packet of its own, so its first flight is smaller than a relay's. A real
link needs a lost packet or a smaller initial window for the third case.
