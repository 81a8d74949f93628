# Failover without loss or duplicates

Status: partly superseded by [the standby connection](standby.md). Package: `internal/session/subscription`.

## Problem

A fast viewer must lose no frame when a relay or origin crashes, pauses, is cut off or is throttled, and must never
receive a frame twice. Rings hold 2 s, so detection, reconnection and catch-up together have to fit in that.

## Switching connections

| Option | Outcome |
|---|---|
| Receive on both connections and deduplicate in the client | Not built. It doubles the load on a weak link during the switch, and the promise of no duplicates would rest on every client's filter |
| Close the old connection when the new handshake completes | Not built. If the new relay refuses or is starved too, the viewer has given up a connection that still carried something |
| Subscribe paused, and resume once the new relay is healthy | Chosen. It costs one round trip, and only when the old connection is still open |

Viewers now open that connection in advance ([standby.md](standby.md)). The same state field then serves as stall report, redirect and drain notice, so there is no redirect message.

## What makes a relay starved

The first idea was the age of arriving frames. It is wrong: an encoder on a slow uplink makes frames old at every relay,
and every viewer would search for a better one forever. Ping round trips fail the other way, because the parent's
scheduler keeps the backlog in its ring, where a ping does not see it. A pong that names the parent's newest frame
measures exactly what this link withholds. An origin's standby knows the newest frame from the encoder's heartbeats, so
the same rule finds a root that alone is cut off from the active origin.

With a twelfth of each scenario's viewers, the first version lost no fast viewer's frame:

| Scenario | Worst freeze of a fast viewer |
|---|---|
| `relay_failover` | 765 ms |
| `congested_link` | 834 ms |
| `origin_faults`, stable encoders | 408 ms |

## Moving during the backoff

Receipts later replaced this backoff and its exception ([encoder-uplinks.md](encoder-uplinks.md)).

The publisher's backoff protects two overloaded origins from repeated resends, but it also held an encoder on an origin that
had simply failed. An origin answers a Ping only after the frames before it, so timely Pongs tell the two cases apart.
`go test ./internal/simulation -run RepeatedOriginFaults -seeds 5000` fails the active origin eight times in each of 200 runs:

| Rule | Fault every 2.5 s: runs with lost frames, with only a freeze | Every 7 s | Moves per minute between overloaded origins |
|---|---|---|---|
| Backoff without exception | 11, 7 | 0, 0 | 12 |
| Move after 700 ms if both origins gave timely Pongs | 0, 0 | Not run | 55 |
| The same, but for starved roots only if they caught up after the last move (chosen) | 0, 0 | 0, 0 | 12 |

The last column is `TestOverloadedOriginsDoNotBypassTheBackoff` (since deleted), in which a resend blocks an origin for 900 ms and the roots
never catch up. Pongs alone were not enough there, because each origin looks healthy once it has read its backlog. Checking
only the standby was not built: an encoder would leave each origin while it still reads the resend.

## What went wrong

- **A paused encoder froze viewers for 3,522 ms instead of 2,500.** The frame captured just before the pause arrived
  expired, and the fresh frames after it depended on it. Nobody asked for a keyframe, because slow viewers must not.
  The origin now asks when a new base frame arrives expired.
- **An encoder that woke from its own pause changed origin.** Its timers ran before its sockets were read. A silence
  check that is itself late now grants one more heartbeat interval. The simulation found that writing a frame hid the
  lateness.
- **Two overloaded origins never recovered.** With 2,000 matches on a saturated machine, encoders alternated between
  them and resent their whole buffer each time: 2 GiB of RSS and 1 GiB of unread sockets per origin. Moves now back off.
- **A paused coordinator delayed a join by 5 s**, the whole response timeout. The client now asks the next one in
  parallel after 1 s.
- **A second attempt after 700 ms enlarged reconnection storms.** On a saturated machine, 8,000 viewers made 15,400
  handshakes, and with relays at 77% load 2,000 made 3,000. The delay is now 1.1 s, the longest at which a viewer whose
  next candidate also hangs can still resume without loss.
- **Encoders changed origin when an archive outage ended**, because the standby noticed up to 200 ms earlier. They then
  resent 10 s ahead of live frames (freezes of 303 and 435 ms). A standby must now have been healthy for 3 s.

[reconnection-storm.md](reconnection-storm.md) covers 8,000 viewers that fail over at once.
