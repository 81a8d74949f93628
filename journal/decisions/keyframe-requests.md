# Keyframe requests: a byte budget on top of the 500 ms limit

Status: current. Package: `internal/stream/feedback`.

## Problem

The 500 ms limit alone is too generous. With keyframes 8 times the size of other frames, one client that always asks
gets two a second, which by arithmetic adds 2 x 7 / 30 = 47% to every viewer's bitrate. `keyframe_storm.yaml` allows 13%.
A limit per viewer does not help against a client that reconnects.

## Options

| Option | Result |
|---|---|
| One token bucket for all requests | Not built: a playing viewer that keeps asking empties it, and real joins then wait |
| A second, smaller bucket per relay for non-urgent requests | Not built: a forwarded request carries no urgency, so the buckets of 120 relays could add up at the origin |
| Admit a non-urgent request only when the bytes since the last keyframe exceed 33 times its size | Chosen. All relays see the same keyframes, so they share one limit without communicating |

Urgent requests have a burst of 8 keyframes, repaid by 10% of the delta-frame bytes. Non-urgent ones take at most 3%,
so the burst is always available to joins.

`go test -v -run Persistent ./internal/keyframe` sends a request on every frame through 120 relays for 10 minutes of virtual time:

| GOP | Non-urgent: extra keyframes, added bytes | Urgent |
|---|---|---|
| 2 s | 0, 0% | 221, 8.6% |
| 10 s | 60, 2.3% | 229, 8.9% |
| 300 s | 66, 2.6% | 230, 8.9% |

The cost: while urgent requests keep the budget empty, a keyframe is granted every 2.6 s, and a join that cannot use
the cached keyframe waits for it.

## A wrong first version

The publisher's limiter first treated any keyframe as the end of its command. With a pipelined encoder, a periodic
keyframe can come out just before the commanded one. After a pause, a second command could then overlap the first and
give two adjacent extra keyframes. The limiter now counts every keyframe in the 10 frames after a command as extra, and
issues no command in those frames. Below 20 fps this spaces commands by more than 500 ms.

## The budget across origin failover

Each origin had its own burst, so in the [audit](audit.md) (F4) requested keyframes added 12.3% with frequent failovers.

| Option | Outcome |
|---|---|
| An origin that takes over starts without a burst | Needs nothing from the publisher, but the first request after every failover waits about 3 s. Kept for publishers that hold no budget |
| Activate carries the publisher's debt | Not built. The origin would have to discount resent frames and a command in flight |
| The publisher holds the budget, and says so in Activate | Chosen. An unused burst stays available after a failover |

An origin that takes over mid-GOP has seen no keyframe, so its first delta frame would have repaid any debt. It now assumes
that a keyframe is ten delta frames.

## Large keyframes

A burst of eight keyframes of 500 kB is 13 s of the stream. In `large_keyframes` (seed 42), joiners cost settled viewers on links
of 1.6 times the bitrate 8,301 frames.

| Option | Outcome |
|---|---|
| A burst of 1 MB alone | Not built. At 250 kbit/s it is 120 ordinary keyframes, so the limit of eight stays beside it |
| Also a model of a fast viewer's queue, which allows a keyframe every 2.3 s | Not built. On paper the first GOP spends the burst, and joiners in the next wait 8.5 s |
| Spacing by the transfer time in the link's spare capacity, 3.2 s | Not built alone. On paper the last affordable keyframe comes early, and later joiners wait 5.3 s |
| The same, with that keyframe at the midpoint. Chosen | No frame missed with seeds 42 to 44. The joiners' p99 time to a picture rose from 1.0 s to 4.5 to 4.6 s |

Relays no longer apply the budget. They would charge a periodic keyframe that answers a waiting request, and then withhold the next one.
