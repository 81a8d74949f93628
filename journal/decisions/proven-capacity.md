# Deadlines from a proven rate

Status: superseded by [rewriting the scheduler with slack](scheduler-rewrite.md). Package: `internal/stream/scheduler`.

This describes the scheduler of `8af61b8`.

## Problem

The rate estimate erred in both directions.

- **Too high.** Behind a token bucket with a 200 ms tail-drop queue, 125 of 25,275 frames were late on real TCP (F2 in
  [audit.md](audit.md)). The known cause was the burst of acknowledgements after a retransmission. Traces showed a second:
  after an idle period the bucket passes a small frame at any speed, and a 270 kbit/s link measured 1,127 kbit/s.
- **Too low.** On virtual time, a slowdown of 0.2 to 1.5 s cost frames for 6% of settled fast viewers, and for about 35% of
  those that had just joined or resumed. The link was classified as weak, or a low estimate withheld the next frame, so
  that no sample could correct it.

A stall on a fast link and a retransmission on a slow one give the same samples: a gap, then a burst. So no filter of
the samples can fix both. Only the next flight tells them apart.

## Choice

Bytes cannot enter the link before they are written. The bytes from any write to an acknowledgement, less a token
bucket's burst, divided by the time between the two, are a lower bound on the rate, however the acknowledgements are
compressed. Deadlines use that bound. Pacing still uses the filters, so efficiency hardly changes.

## Tail-drop queues

A packet-level model of TCP and TBF, with 4,800 viewers at 30% to 75% of the bitrate and about 750,000 frames. It has no
tail loss probe, and had more late frames than real TCP. Changes are cumulative.

| Change | Late frames |
|---|---|
| None | 9,674 |
| The bound, with the kernel's round-trip time and limited samples after a loss | 100 |
| A frame with less than 1 s of slack must fit a short queue; no deep keyframe queue after a loss | 20 |
| The last chunk's own size counts; a keyframe waits until a larger flight than ever before is acknowledged | 1 |
| All rules, on 2.6 million frames | 1 |

| Option, alone | Result |
|---|---|
| No deep keyframe queue after a loss | 65 to 27, and 6% more base frames. Kept |
| Limit samples to 1.5 times the bound after a loss | 65 to 34, and 6% more base frames. Kept, but only for bytes that were already in flight: otherwise a fast link stayed slow after a stall |
| A margin of 600 ms after a loss | 100 to 83, and 8% fewer base frames. Many late frames met their connection's first loss |
| The bound for every link | Base efficiency fell from 0.757 to 0.708 at 64-500 kbit/s, where the burst allowance is much of a flight. Steady samples of a lossless link now count too |
| The short queue for every link | Hundreds of distant fast viewers lost frames, because small flights never proved more. Flights may now double, and distant links are exempt |
| Forget a loss after 15 s | The deep keyframe queue returned, and the audit had 2 late frames 54 s into a connection |

With the audit's clients on 144 TBF links and 48 slow readers, and a relay fault every 7 s, 0 of 74,804 frames were late,
and the oldest was 1.90 s. The cost is in a connection's first seconds: at 30% of a 600 kbit/s stream, with sessions of 4 to 9 s,
viewers got 2.7 instead of 3.2 frames per second. At 45% and above, that stream lost under 4%.

The relay also forgot a frame once the kernel had transmitted it. A frame sent into a partition was then retransmitted
after its deadline, and arrived 2.5 s old. Checking 400 ms earlier did not help, because the record was already gone.
It is now kept until TCP acknowledges the frame.

On `lossy_links.yaml`, one run each, base efficiency at 3% loss rose from 0.87 to 0.93 on `above_base` and from 0.63 to 0.70 on
`outages`. On `varying` it fell from 0.71 to 0.65 at 1% and from 0.54 to 0.50 at 3%, and reconnections rose from 42 to 199
and from 202 to 358. The earlier reset is the likely cause; it was not measured alone.

With bursts of 1.6 to 6 kB, queues of 80 to 400 ms and round trips of up to 100 ms, 57 of 2.6 million frames are still late in the model.

## Stalls

| Cause of the loss | Change |
|---|---|
| 300 to 800 ms of slow samples made a link weak | It takes 1.7 s, unless the next frame is about to expire |
| A withheld frame left the link idle, with no further sample | Padding: the first chunks of the newest keyframe, which the viewer abandons |
| A stall before the first acknowledgement counted as distance, and frames expired early | An unverified round trip does not expire a frame |
| A link stayed weak for 15 s | A proof of three times the stream's rate ends that |
| With coalesced writes, a recovering link got one small flight in 200 ms | Until a link is weak, it acknowledges at least every 80 ms while it is slow |

| What failed | Result |
|---|---|
| Restoring the bound as the rate after a burst | A pause on a link that had really slowed looks the same: about 15 of 100,000 phones got a late frame |
| Full padding on a steadily slow link | It delayed the next keyframe, and 22 of 2,000 weak joiners froze for over 2 s. With one chunk, 1 did |
| No padding on such a link | 16 instead of 6 of 24,000 stalled joiners and resumers lost a frame that had 500 ms left |
| Waiting 1.7 s in a 10 s GOP | Base efficiency fell from 0.79 to 0.74. There, only a link that has carried the stream is waited for |

`BenchmarkStalls` has 12,000 stalls in each phase: of the viewer, the relay, the uplink or the path, slowdowns, and retransmission timeouts.

| The stall starts | Viewers that lost a frame | Of those, the frame had over 500 ms left after the stall |
|---|---|---|
| After 3 s | 0 | 0 |
| 0.4 to 2.5 s after a join | 2 | 2 |
| Within 400 ms of a join | 389 | 3 |
| Within 400 ms of a resume | 479 | 9 |

A weak viewer now gets T1 frames for longer on each new connection. With a reconnection every 11 s, base efficiency fell
from 0.797 to 0.771 on `below_base`.

## Narrow links

A pause during the first flight overstates the round trip. Small writes then seem to take no time, and even the bound is
inflated. The table counts viewers with a late frame, of 32,000 phones that each pause at the start of every connection.

| Change, cumulative | Viewers |
|---|---|
| The bound, with long transfers counted twice (since removed) | 33 |
| Until a link is weak, deadlines also use the delivery rate of its latest queue | 11 |
| A doubtful proof gets little credit for the round trip | 7 |
| A few bytes cannot show a sudden rise of a slow link | 3 |

With writes coalesced for 200 ms, 45 of 16,000 phones got a late frame after their link slowed: they acknowledged every
400 ms, and the first slow sample was ignored as an outlier. The second row and a shorter interval for links without
proven headroom removed that.

`BenchmarkLateFramesAtScale` still has 4 late frames, at 2 of 100,000 viewers, by 3 and 138 ms for their first. One paused as its
link slowed, the other during its first flight. Counting transfer time beyond 800 ms twice left 2 frames, but cost 1 of
800 distant viewers frames in slow start, so it was not kept.

[connection-start.md](connection-start.md) removed them later.

## Efficiency

A sweep of 21 constants, each at 0.55 and 1.6 times its value, on 24 new streams with a noisy driver, gained at most 0.3%
on `below_base`. Three changes were kept: 160 ms of keyframe slack (0.4%, and 0.1% with an idle driver), a shorter time
constant for the sustained rate, and counting the deadline's margin toward the slack of an unsteady link. The last two
gain about 0.6 points together on `outages`. Not counting a deliberate write delay as a pause gains 1.0 to 1.8% on narrow links.
