# What a new connection knows about its link

Status: superseded by [rewriting the scheduler with slack](scheduler-rewrite.md). Package: `internal/stream/scheduler`.

This describes the scheduler of `8af61b8`.

## Problem

Three faults had one cause: a connection learned everything from its first flights.

- The audit received a frame at an age of 2.027 s, 1 s after a failover, on a steady 675 kbit/s token bucket.
- In `bitrate_control.yaml`, fast viewers with a round trip above 150 ms lost a GOP in a failover.
- A stall within 400 ms of a resume cost 4% of fast viewers frames.

## The late frame

The audit's record has no trace, so the mechanism comes from reproductions: on virtual time, and with the scheduler on
real TCP behind 360 TBF queues. The old connection's bytes played no part in either.

A first sample cannot separate transfer time from propagation time. A pause, a retransmission or the bucket's burst
compressed the second acknowledgement. The rate looked high, so the first sample looked like distance: 127 ms on a link
that had none. Later samples were credited with that time, so none proved the link slow. Flights kept doubling and
overflowed the 200 ms queue, and the retransmission was late.

The WebSocket handshake gives an independent round trip with no transfer time. TCP's own would end at a proxy. It is
used only as an upper bound, because a busy viewer or relay overstates it.

| Change, cumulative (`-bench ShapedResumes`) | Viewers with a late frame, of 200,000 |
|---|---|
| Everything below but the bound | 280 |
| The bound, removed once samples exceed it by 20 ms for a round trip | 7 |
| By 100 ms | 3 |
| A nearby resumer's flights do not double before it proves its rate | 1 |

The last is a 15 kB frame that overflowed the queue alone, 4 s into the connection. With the later changes the
counts are 226 without the bound and 0 with it; that last cause remains possible.

On real TCP, in two pairs of runs on a loaded host, 24 of 3,159 resumes had a late frame before these changes and 0 of
3,056 after. In the second pair the host starved the process, which delivered a quarter of the frames: 205 of 2,435 and 83 of 2,468.

A bound that is too low is dangerous. With 1 ms, as a buffering gateway would give, 44% of distant joiners lost frames.
Removing it when samples contradict it left 0.1%, and 2% of joiners with up to 400 ms and as little as 1.5 times the stream's rate.

## The previous connection's rate

Only the viewer can take knowledge from one relay to the next, so it repeats `link_kbps` from Delivery. Cells are the
fast viewers of 1,200 that lost a frame after a gap of 0.8 to 1.9 s, less 1.5 round trips at the upper end, in TCP's slow start.

| Round trip, ms | 5-55 | 75-125 | 150-200 | 225-275 |
|---|---|---|---|---|
| Measure first | 154 | 448 | 667 | 977 |
| First flight of at most 0.7 s of the stream | 5 | 35 | 445 | 1,099 |
| At most 2 s (chosen) | 5 | 33 | 232 | 629 |
| Start as a settled fast link | 5 | 24 | 232 | 616 |

The last option gave 26 and 51 of 24,000 phones a late frame, because a stale rate outlived the first acknowledgement.

Predicting slow start from the end-to-end round trip left 12,028 missed frames in `bitrate_control.yaml`, whose fault
starts at a keyframe. With TCP's own round trip, 5,341 and 6,958 remained in two runs. The first one's examples were at 250 ms or more. The load generator's links
have no slow start, so a direct connection gains less in that case; the table is the better guide.

A weak viewer's next connection starts as weak. With a reconnection every 11 s, that alone raised base efficiency from
0.760 to 0.823 on `below_base`, and from 0.734 to 0.784 on `varying`.

In one pair of `lossy_links.yaml` runs, `varying` rose from 0.57 to 0.61 at 1% loss and from 0.43 to 0.50 at 3%.

## Pauses

A pause of 200 ms makes a frame late unless the margin covers it. The first pause of a connection cannot be foreseen.

| Margin of 220 ms | Base efficiency, `below_base` / `varying` | Phones of 100,000 with a late frame at 2.5 Mbit/s |
|---|---|---|
| None; 150 ms that decay in 12 s | 0.915 / 0.870 | Not measured |
| For 15 s after any change of rate | 0.917 / 0.851 | Not measured; too close to the target of 0.85 |
| For 8 s after a link becomes weak | 0.915 / 0.867 | 46; most traces were 13 to 15 s into a connection |
| For 13 s | 0.913 / 0.867 | Not measured |
| For 16 s, or 5 s on a steady link; an outage counts as a pause | 0.916 / 0.866 | 2 |
| Only joiners get the 5 s, and a long queue counts twice at the proven rate (chosen) | 0.916 / 0.866 | 0 |

A later run had one narrow phone with a late frame: the burst after a pause tripled the current rate, which raised the
propagation time from 82 to 174 ms. Such a burst no longer splits a round-trip sample. After that, the benchmark's seeds
and 200 unused ones had no late frame at either bitrate. Another 200, before it, had one phone at 250 kbit/s that paused
twice just after its link slowed fourfold. That cause was not removed.

Giving every unproven link a slow link's margin raised the fast joiners that lost frames to two pauses from 8 to 33 of
12,000. So only resumers without a fast `link_kbps` get it. For a client that omits the field, the fast viewers that
lose frames after a gap of 1 to 1.9 s rose from 24% to 26%.

## Stalls

| Fast viewers of 12,000 that lost a frame | Before | After | Of those, it expired during the stall |
|---|---|---|---|
| Within 400 ms of a resume | 479 | 47 | 31 |
| Within 400 ms of a join | 389 | 320 | 192 |

The joiners' gain is from an initial acknowledgement interval of 20 ms instead of 40. It now ends after 300 ms of
samples: with 8 ms of jitter, 1 of 12,000 slow links took 15 s to become weak. The rest is the cost of starting
from a keyframe that is up to 1.5 s old. Lifting the startup window at three times the stream's rate left 307. Also
withholding the keyframe until padding had proven the link left 243, but delayed first frames. Neither was kept.
