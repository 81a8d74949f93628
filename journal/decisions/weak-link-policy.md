# Which frames a weak link gets

Status: superseded by [rewriting the scheduler with slack](scheduler-rewrite.md). Package: `internal/stream/scheduler`.

This describes the scheduler of `8af61b8`.

## Problem

`weak_links.yaml` asks for 0.90 of the offline optimum's base frames on steady links below the base layer, and 0.85 on
varying links, with no late frame and no loss for fast viewers. The first policy predicted each frame's arrival,
deferred base frames, and switched to a newer keyframe at the last moment. It reached 0.876 and 0.819, delivered 270
late frames to 160 viewers on 64-500 kbit/s links, and cost fast viewers of a 250 kbit/s stream 495 frames.

## Method

`BenchmarkLinks` runs the real ring and scheduler on virtual time against the harness's link model and optimum: five
streams of 70 s, 100 viewers per group. `experiments/scheduler/compare.sh` removes one rule at a time. With the same
streams and links, three real-process runs were 0.4 to 0.8 points below it on `below_base`. The tables were measured
before these later changes: one chunk per TLS record, rarer drains, the long-GOP rule, the resumer's window, and those
under "100,000 narrow links".

## What each rule gains by itself

Cells are base efficiency / frame efficiency in percent. The last column is for `varying`: stale arrivals in percent,
median frame age, and the median viewer's longest freeze, in ms.

| Variant | `above_base` | `below_base` | `varying` | `outages` | Stale, age, freeze |
|---|---|---|---|---|---|
| All rules | 100 / 90.3 | 91.5 / 74.6 | 87.2 / 78.3 | 88.4 / 80.3 | 0.14, 485, 1,175 |
| Drop a base frame predicted late; no deferral | 100 / 90.3 | 91.5 / 74.7 | 74.6 / 67.1 | 86.1 / 79.0 | 0.16, 393, 1,912 |
| Switch to a new keyframe at once | 98.6 / 91.3 | 89.2 / 72.7 | 79.8 / 77.0 | 85.8 / 80.3 | 0.11, 263, 1,155 |
| Never omit a keyframe | 100 / 90.3 | 88.0 / 70.9 | 87.2 / 78.3 | 88.4 / 80.4 | 0.14, 484, 1,175 |
| No earlier switch on unsteady links | 100 / 90.3 | 91.5 / 74.6 | 87.2 / 77.2 | 89.2 / 80.3 | 0.52, 524, 1,360 |
| Plan with the current rate, not the mean | 100 / 90.3 | 91.4 / 74.6 | 85.8 / 78.5 | 88.2 / 80.3 | 0.13, 426, 1,204 |
| Smooth a rising rate like a falling one | 100 / 90.1 | 91.5 / 74.8 | 85.3 / 72.6 | 88.2 / 79.1 | 0.15, 504, 1,207 |
| No deeper queue within a keyframe | 100 / 90.3 | 91.4 / 74.6 | 86.3 / 76.4 | 87.8 / 79.3 | 0.14, 510, 1,209 |
| T1 choice ignores frame size | 100 / 85.4 | 91.5 / 74.6 | 86.5 / 77.9 | 88.1 / 79.4 | 0.15, 491, 1,182 |
| T1 choice ignores the rate | 100 / 88.5 | 91.3 / 74.8 | 87.9 / 72.9 | 88.6 / 77.9 | 0.15, 428, 1,182 |
| No T1 in an omitted GOP's idle time | 100 / 90.3 | 91.5 / 73.7 | 87.2 / 78.3 | 88.4 / 80.3 | 0.14, 485, 1,175 |

Omitting keyframes was the surprise. With every keyframe sent, the link was already busy all the time, and no constant
moved `below_base` past 0.89. The optimum gains by finishing one GOP late and omitting the next. The cost is a median
longest freeze of 1,269 ms instead of 1,196, and a jump of 2 s in the picture.

Efficiency is bought with age: switching at once lowers the median age on `below_base` from 1,379 to 767 ms, and misses
two targets.

## Deadline margin

A saturated machine produced 30,206 late frames in `wide_tree.yaml`, with the estimator's faults below still present.
In the last column each viewer's process pauses for 200 ms every 2.3 s.

| Margin | `below_base` | `varying` | `outages` | Late frames per 400 pausing viewers |
|---|---|---|---|---|
| 70 ms plus jitter | 91.3 | 87.3 | 91.1 | 50 |
| Plus the longest recent pause (chosen) | 91.5 | 87.2 | 88.4 | 10 |
| At least 300 ms | 88.0 | 83.8 | 88.0 | 5 |

No margin reaches zero, and the fixed one misses two targets.

## What failed

Nearly every late frame came from an overestimated rate, not from the policy.

| Wrong assumption | Symptom | Fix |
|---|---|---|
| The least round trip is the propagation time | A small write in a standing queue replaced a large unqueued one. When the queue emptied, the rate looked 4 times higher | Split the sample into propagation and transfer |
| The first write finds an empty link | After a reconnection it queued behind the old connection's bytes: 838 late frames for 240 viewers at 80-230 kbit/s with a busy driver | A sudden rise counts only after a write on an idle link: 0 |
| The route does not change | A longer route looked like a queue, and pacing throttled itself: 78.6 on `below_base` | Let the queue drain periodically: 88.5, for 0.3 points on an unchanged route. Steady links now drain every 5 s |
| Low outliers can be ignored | With 60 ms of jitter the estimate was biased upward, and 13% of frames were stale | A second, unbiased rate decides the deadline |
| 300 ms of slow samples prove a slow link | A host's pause, and real TCP's slow start at a 300 ms round trip, cost fast viewers T1 frames | 800 ms on a link that was fast; six round trips of samples on a new one |
| A resumer can be sent 300 ms of old frames unmeasured | With a reconnection every 11 s, 3.0% of `below_base` frames were stale, and on kernel-shaped links each reset caused the next | 60 ms: 0.35% stale, and fast viewers still lose nothing |
| Slow start ends after six round trips of time | A joiner that idles until the next keyframe has not grown its window | Count only time with slow samples |

Other changes that gained nothing: a two-GOP lookahead for the omission (0.905 to 0.910 against 0.912 for a constant),
a threshold that depends on the rate, a queue bound that grows with the frame's slack, and adding the overdue time of
an acknowledgement to the prediction.

[delay-or-slow-link.md](delay-or-slow-link.md) covers the opposite error, an underestimated rate.

## 100,000 narrow links

A rehearsal on real machines had 13 late frames among 1,600 weak viewers of 250 kbit/s streams.
`BenchmarkLateFramesAtScale` runs 100,000 of them for 100 s, with failovers and pauses of 100 to 200 ms. Changes are
cumulative; the first two rows are scaled from 12,000 and 50,000 viewers.

| Change | Viewers with a late frame | Base efficiency |
|---|---|---|
| None | 50 | 0.843 |
| A margin in bytes, wider in a connection's first second; 420 ms at most otherwise | 18 | 0.849 |
| A link that was idle must acknowledge before a frame completes; three samples to raise the round trip | 8 | 0.849 |
| The first samples count as at most 1.5 times the stream's rate | 7 | 0.849 |
| A smaller second flight on narrow streams | 4 | 0.849 |

The four have 14 late frames, the first of each by 8 to 26 ms. Each paused during its connection's first rate samples,
so the flight was acknowledged in one burst, as on a fast, distant link.

## Links not tuned to

`testdata/untuned_links.yaml` has 13 groups. A fast link that returned slow after an outage had 1,489 late frames for
160 viewers; bounding the age of the oldest unacknowledged write removed them. The worst efficiency is a fading link
with a 10 s GOP, where one dip costs up to 10 s. Scaling the T1 lag limit by the GOP's length raised it from 0.67 to
0.72. Its longest freezes remain about 11 s, because slow viewers must not cause keyframes.

## Bursts that hid a weak link

The end-to-end test of kernel links began to fail about once in seven runs: base efficiency was 0.45 on a token bucket and 0.88 on the
simulated link. The first guess was noise from only three viewers, but 24 viewers gave the same gap. A trace showed a link at 60% of the
bitrate that was not classified as weak for 5 s, because a burst restarted the count of consecutive slow samples several times a second. The total
time of slow samples now also counts, once it exceeds any stall. In 20 runs each, the gap was 0.06 to 0.43 before, and 0.02 to 0.11 after.
