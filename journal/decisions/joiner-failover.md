# A failover in a viewer's first seconds

Status: current. Package: `internal/stream/scheduler`.

## Problem

A viewer is owed every frame after its first. A joiner starts on a cached keyframe, so it is up to 1.7 s behind. It had no standby for
up to 9 s, and no `link_kbps` for about 2 s. A failover then cost 19 of 492 viewers 15 to 69 frames. The simulation exempted this case.

## Method

The simulation joins one fast viewer, and pauses its relay at a random time soon after its first frame. The cells count the runs with a lost frame
on a link of 1.5 times the bitrate. `TestRelayPausesCostNoFrame` is the same experiment.

| Change, cumulative | Pause within | Runs | 30 ms | 50 ms | 200 ms | 260 ms | 300 ms |
|---|---|---|---|---|---|---|---|
| The first standby opens at once | 2 s | 100 | 1 at 20 ms | 0 | 13 | 23 at 250 ms | 61 |
| Early warm-up; a shorter timeout while behind; a viewer with frames younger than 1 s resumes as a fast link | 0.7 s | 200 | 8 | 5 | 7 | 33 | 54 |
| So does a viewer that is no further behind than at its first frame | 0.7 s | 400 | 0 | 0 | 16 | 61 | 107 |
| The relay skips a keyframe that leaves no time for a failover, if it was captured up to two round trips after the join | 0.7 s | 400 | 0 | 0 | 0 | 0 | 2 |
| Up to three round trips (chosen) | 1.2 s | 500 | Not run | Not run | 0 | 0 | 0 |

Each client change by itself, beside a relay's margin, at 300 ms and in 100 runs: 62 lost frames with neither, 31 with the claimed rate, 25 with the early
warm-up, and 3 with both. The shorter timeout removed the last 6 of 200 at 250 ms.

The relay's rule was first a function of its own, which required six round trips less 150 ms. The margin against [token buckets](token-buckets.md)
is almost the same for a cached keyframe, so that margin now covers the three round trips after the join too, and the function is gone. With the margin for cached
keyframes alone, 3 of 600 distant joiners lost frames, and with the longer period none.

The last two failures were pauses during the warm-up, in which the standby's Pong waited behind its own padding.

## What hurt weak links

Three client changes caused late frames on weak links, which the sweep above does not cover.

- **The shorter timeout while behind** made weak joiners leave during a retransmission. `short_queues` had 40 late frames with it, and 1 without it and without the early warm-up.
  Once the relay's rule existed it no longer saved any frame, so it was removed.
- **The early warm-up** could take a token bucket's burst for a fast link. It now applies only beyond 220 ms, and only if the keyframe
  arrived faster than the stream. Without any early warm-up, 0, 1, 10, 33 and 110 of 400 runs lost frames at 200, 230, 250, 270 and 290 ms. With this one, none did.
- **The claimed rate** was the cause of 18 late frames in `token_buckets`. When the bucket ran empty, packet loss silenced the connection, and the joiner moved and
  claimed a fast link. The claim cannot go: without it, up to 21 of 400 runs lose frames. But a paused relay leaves the link idle, whereas here the standby's answer
  waited in the link's queue. A joiner now makes no claim after such an answer, nor later than 3 s after its first frame, when a missing rate means that the relay doubts it.
  Before that limit, `token_buckets` had 5, 0 and 0 late frames with three seeds, and `short_queues` 5 and 0. Those that were examined followed a move.

## The wrong guess

Near joiners on narrow links seemed to need a newer keyframe too. A margin of 300 ms and three round trips did remove their losses. It also raised the longest
wait for a first frame at 50 ms from 785 to 1,046 ms, and the median wait of phones from 1.7 to 2.2 s. The relay cannot charge only narrow links, because in
slow start it measures the same rate on a link of 1.5 and of 20 times the bitrate. A silence timeout of 120 ms changed nothing, and that led to a trace. The frames were
lost after the move: without `link_kbps`, the next relay measured the link first. So near viewers need no margin at all.

## The price

A distant joiner waits longer for its first frame. It gets the chunks of the skipped keyframe, which open TCP's window, and starts on the next one.

| Round trip | Median wait before, after | Longest wait before, after |
|---|---|---|
| 50 ms | 0.35, 0.35 s | 0.8, 0.8 s |
| 120 ms | 0.85, 0.86 s | 1.6, 1.7 s |
| 200 ms | 1.5, 1.9 s | 2.3, 2.9 s |
| 300 ms | 2.3, 3.3 s | 3.6, 4.3 s |

This trades a second of every overseas join against a rare freeze. The promise decides it: no fault of a node exempts a fast viewer.
An epoch's first keyframe is never skipped, because waiting viewers are owed that one.

On kernel links, with 3,250 sessions of 8 s on average and five relay faults, three seeds had 378, 554 and 898 violations of `fast_frame_loss` before, and none after.
In each run, one viewer beyond 250 ms still missed 1 to 9 frames: a fault fell into its wait for the first keyframe, and it left without any frame.

## Holes after a throttle

A throttled relay gets no T1 frames. Once the throttle ends it is healthy, but its cached GOP still has those holes, and joiners
missed up to 15 frames of it. For its first second, a joiner now skips a keyframe with a hole after it or just before it. The limit of
a second lets a relay that stays short of frames still serve its joiners. Keeping such a relay `starved` for longer was not tried: it would move
viewers that have every frame, and would not stop the first frames of a joiner.
