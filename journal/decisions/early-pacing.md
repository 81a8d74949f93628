# Pacing before the first overflow

Status: rejected. Package: `internal/stream/scheduler`.

The product does not have this design. `git show 6194cdb:experiments/scheduler/early-pacing.patch` prints the patch that added it to `d9290dd`,
with its tests. [Late frames on weak links](late-frames.md) tried its last two rows alone.

## Problem

`distant_joiners` misses frames, and `token_buckets` and `short_queues` have late ones. Traces of the scheduler on kernel links showed three causes.

- A distant joiner's first whole keyframe leaves in large offload packets and overflows a short queue. One lost 101 packets.
  Pacing starts only then, and the recovery takes so long that a fast link counts as slow.
- The reset for a retransmission comes 30 ms before the deadline, so a segment that leaves just before it arrives late.
- A weak joiner that moves can claim a fast link. One got 140 kB, up to 1.3 s old, before its first acknowledgement.
  The audit's rate of about 850 kbit/s on a link of 450 fits this claim, but was not traced.

## The design

| Change | Its own effect, in the model unless marked |
|---|---|
| Beyond 60 ms, a probing link is paced and its bursts are cut to two segments | Distant joiners of 600 that lose a frame: 11 become 0. Their median wait falls from 1.96 to 1.71 s |
| After an overflow, a distant link is paced at its measured rate even if it may be fast | Reconnections of 240 viewers on `varying`: 159 become 121 |
| The reset comes one path delay before the deadline | Kernel, with the row above, seeds 101 / 102: 3 / 6 late frames become 0 / 0, and 73 / 78 reconnections become 151 / 150 |
| A resumer's `link_kbps` bounds its window until the link is measured | Viewers of 3,000 with a late frame, behind buckets and with forced failovers: 110 become 55 |

Beside pacing, seven rules had no effect beyond the noise, or a harmful one: pacing a weak resumer as a short queue, a short queue's recovery margin,
the margin of state full after an overflow, the zero margin of a proven rate, the margin of a joiner's first flight, the small first window
of state full, and merging the closest writes of the send log.

## Result

Each cell is one run on an 8-core virtual machine. The machine of seed 101 needed twice the CPU time for the same work.
The dashes ran on a machine with much steal time, where `3c65ee8` missed 1,186 frames and `28549cc` 2,057, and `short_queues` was invalid.

| Seeds 101 / 102 / 103 | `3c65ee8` | `28549cc` | The design |
|---|---|---|---|
| `distant_joiners`, frames missed | 168 / 70 / - | 290 / 366 / - | 410 / 38 / 0 |
| `distant_joiners`, refused of about 1,090 sessions | 0 / 0 / - | 0 / 0 / - | 407 / 264 / 399 |
| `short_queues`, late frames | | 0 / 0 / - | 0 / 0 / 2 |
| `short_queues`, efficiency of `marginal` | | 0.85 / 0.87 / - | 0.76 / 0.87 / 0.87 |
| `token_buckets`, late frames | | | 0 / 1 / 1 |

It was rejected for the refusals, and because late frames remain. The missed frames that were examined followed `overloaded`.
The probable cause is that a paced joiner never learns of its short queue. Pacing then ends in state full, each keyframe overflows all
viewers' queues at once, and the relay infers a policer. This is not confirmed. Pacing a full link below twice the stream's rate
cost little in the model, and was not run on kernel links.

A slightly earlier variant missed 60 frames in one run of `public_policer`. On 20 generated links (seed 90417) it had no late frame, against 24
on `3c65ee8`. Its four varying links had 0.30, 0.68, 0.56 and 0.48, against 0.36, 0.71, 0.55 and 0.57.
In the model, 16 of 400 distant joiners with 2% loss miss frames, instead of 11.

## What failed in the model

| Guess | Result |
|---|---|
| A claimed rate starts in state probing | Viewers of 1,800 with a late frame: 22 become 0. But fast viewers of 1,600 that lose a frame: 25 become 33 |
| A resumer without `link_kbps` gets no catch-up window | 113 of 3,000 become 110, and 4 to 7 more fast viewers lose a frame |
| A new connection writes at most two congestion windows | Fast viewers of 900 that lose a frame: 3 become 8 |
| Slow start does not count as slow time | 11 distant joiners become 9 |
| Pace every distant viewer | 0.7 points fewer frames on weak links |
| Remove the prediction of slow start | A distant child relay does not recover |
| Remove the small window at a visible queue | 299 reconnections instead of 159 |

## A deadline in the client

No sender can recall bytes from a link's queue, so only the client can make a late receipt impossible: it would close its connection when the
oldest frame that could still complete expires. It was [built later](late-frames.md#the-viewers-deadline), in another form. The client cannot tell an abandoned frame from one whose last chunk is queued,
so the protocol would need to announce abandonment. Each outage of 2 s would also cost a connection, and clients already present no late frame.
