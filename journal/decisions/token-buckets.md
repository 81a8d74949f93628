# A burst is not a rate

Status: current. Package: `internal/stream/scheduler`.

## Problem

A token bucket passes its first 32 to 128 kB at any speed. The scheduler took that for the link's rate, and wrote a joiner's whole backlog.
`scenarios/token_buckets.yaml` had 1,977 late frames at `3c65ee8`. Traces in the model showed a second case: a link that has lost a GOP is idle,
its bucket refills, and the next keyframe inflates the rate again.

Until a bucket is empty, its link is the same as a fast one. So no estimator can be right, and the question is what may be at risk meanwhile.

## What was kept

| Rule | Late frames in the model, cumulative, for 800 viewers with buckets of 16 to 256 kB |
|---|---|
| None | 1,273 |
| A slow link's deadlines rely on a rate that rises slowly | 454, with the rules for [short queues](driving-tcp.md), which alone leave 759 |
| Old frames leave at no more than 1.5 times the stream's rate | 112 |
| A cached keyframe leaves time for that window to drain, and a link is measured only after 1 s of the stream | 41 |

The slow rise became the **sustained rate**: the least estimate over the last 0.5 to 1 s of the stream's bytes. It costs `varying` 1 point,
since the end of a dip is distrusted too.
A fast `link_kbps` is reported only after 2 s of the stream, because the next connection trusts it.

The price is a joiner's wait: in the model, a nearby viewer's first frame takes at most 700 ms instead of 550.

| Guess | What happened |
|---|---|
| Slow the rise of the estimate itself after idle time | It ratchets down on steady links, and 9 of 360 viewers never recovered |
| Bound a proven fast link's backlog too | Fast resumers lost frames after stalls and at long round trips |
| Apply the sustained rate only after idle time, when a bucket can have filled | `varying` regains its point, but a property fails with `-seeds 36` |
| A window of twice the sustained rate | 0.9 points fewer on `varying` |

## What remains

On kernel links the scenario has 20, 26 and 10 late frames with seeds 101 to 103, where `3c65ee8` had 1,977 in one run.
In the runs that were traced, nearly all are on a viewer's second connection. Its client
left after 300 to 800 ms of silence in the first overflow, and resumes without `link_kbps` behind a full bucket. Until the bucket is
empty, that is the same as a fast joiner that fails over, which must get its whole backlog.

| Guess, on about 2,700 short sessions with short queues and buckets | Late frames, seeds 11 / 12 |
|---|---|
| `3c65ee8` | 1,470 (seed 11) |
| The rules above | 12 / 9 |
| A larger margin for resumers, or an earlier reset | No fewer |
| A keyframe probe's window is bounded too, below a round trip of 170 ms | 6 / 10, and a third of the reconnections. Not kept: in the model, nearby joiners wait over 700 ms |

The same sessions show a cost. On links of 2,500 to 4,000 kbit/s with round trips of 180 to 260 ms and queues of 40 to 110 ms, efficiency is
0.72 to 0.77 where `3c65ee8` has 0.88, and 1 to 4 viewers above 3,750 kbit/s miss frames, where none did. The likely cause is that a joiner's
overflow selects the small window before the link is known to be slow. This is not confirmed.

## Steady links

The sustained rate also tells a steady link from a varying one. Where it is within 20% of the estimate, a base frame that nothing could replace
relies on it, and keeps a margin of only four times the jitter. Cells are base efficiency in the model.

| Change, cumulative | 64 to 500 kbit/s | 10 s GOP |
|---|---|---|
| `3c65ee8` | 0.48 | 0.59 |
| The sustained rate instead of 80% of the estimate | 0.51 | 0.65 |
| No margin for control messages | 0.61 | 0.69 |
| The round trip is derived from the sustained rate too | 0.69 | 0.70 |
| That margin returns, up to three times the jitter. Without it, narrow links had late frames after outages | 0.66 | 0.69 |

The scheduler before the [rewrite](scheduler-rewrite.md) had 0.73 and 0.79. With the 10 s GOP, most of the gap is a joiner's first GOP: it gets T1 frames
until it has been slow for longer than a fast viewer's stall, and by then the GOP is lost.

## The properties that failed with `-seeds 36`

| Cause | Fix |
|---|---|
| At 200 kbit/s and 400 ms, the first samples count distance as transfer time, and stay in the average | A rise of the round trip is subtracted from those samples, and the rate may double in 100 ms of the stream |
| A route that grows by a frame interval makes any link appear to have the stream's rate | From the stream's rate on, the least sample's transfer time is taken to be shorter |
| After a stall, the margins exceed the time that is left, so an idle link gets nothing and never shows its rate | One write to an idle link has a small margin. Joiners of 12,000 that lose a frame with 750 ms left: 148 become 73 |

Deriving the round trip from one pair of chunks, and draining every second while probing, each caused late frames.
