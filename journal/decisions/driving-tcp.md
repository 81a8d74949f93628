# Driving TCP on weak links

Status: current. Package: `internal/stream/scheduler`.

## Problem

`short_queues.yaml` had 180 late frames at `3c65ee8`. Its queues are shorter than its round trips. A window of three round trips
overflowed them, bbr kept the old rate after a slowdown, and each retransmission met the same full queue. The smaller window
that existed for this case needed 4.5% loss over 4,000 packets, and applied only in state reduced.

A phone also cost twice the CPU of a fast viewer. The relay read `TCP_INFO` 45 times a second for it, and restarted its bbr up to twice a second.

## Method

The model of TCP got offload packets and a pacing limit, and then reproduced the fault (854 late frames for 400 viewers). Rules were
drafted there and judged on kernel links, on 8-core virtual machines. Figures from the model are marked. Each kernel figure is one run.

## What was kept

| Rule | Evidence |
|---|---|
| An overflow is over 20% loss among the last 30 packets, while a segment is missing. Its window then applies in every state | Model, `varying`: 712 late frames become 26 |
| `SO_MAX_PACING_RATE` at 1.35 times the link's rate, with writes cut to two segments | Model: 26 become 3, and loss on `policed` falls from 3.9% to 1.0%. The limit alone, without the window, left 158 |
| On a short queue the rate is averaged over one recovery time instead of four | A kernel trace had the estimate 30% too high 2 s after a slowdown, so the queue stayed full. Model: efficiency 0.687 to 0.706 |
| The loss ratio counts delivered packets, not sent ones | With a full window only retransmissions are sent, so 3% random loss looked like an overflow. Efficiency there: 0.630 to 0.668; `3c65ee8` has 0.663 |
| A round trip that is 100 ms above the least one selects the small window | Mild overflow (8% loss) stayed below the threshold for seconds. Seed 12 of `short_queues`: 40 late frames become 0 |
| A weak resumer is paced for its first 2 s | Nearly all remaining late frames were on a viewer's second connection. Its own gain was within the noise |
| A near fast viewer is paced for at least 1.5 times the stream | A shared policer's timeouts lowered its measured rate. `public_policer`: 118 missed frames become 0 |

## Result

With seeds 101 to 103, `short_queues` has 0, 10 and 0 late frames, and the last two miss the efficiency of 0.83 on `marginal` (0.82, 0.79).
On 20 generated links (`link-combinations --seed 90417`), 62 late frames become 0, stale arrivals fall from 0.56% to 0.18%, and efficiency
from 0.73 to 0.72. Three varying links with queues of 113 to 313 ms pay for it: they lose 7 to 10 points, and one has 62 reconnections instead of 3.

## The reset as a last resort

The first guess was that a reset, early enough that no retransmission can arrive late, would be a guarantee. On kernel links it caused more late
frames than it prevented, because its victim resumes with frames that are 1.5 s old on a connection that knows nothing about the queue.

| 500 viewers on `varying`, seeds 1 / 2 | Late frames | Reconnections |
|---|---|---|
| Reset one path delay before the deadline | 3 / 6 | 174 / 183 |
| Reset when the frame has expired (chosen) | 0 / 1 | 50 / 60 |
| No reset | 0 / 0 | 28 / 23 |

The second was chosen because it bounds how late a frame can be, and because in the model it leaves 9 of 6,400 new connections with a late frame instead of 25.
Applied to random loss too, it halves the stale arrivals of `outages` (0.88% to 0.44%) for 1.2 points of efficiency in the model, so it is not applied there.

## bbr's restarts

`SO_MAX_PACING_RATE` can only lower a rate, so it cannot replace every restart.

| Restart | Without it | Outcome |
|---|---|---|
| Twice a second for a weak link with unsent bytes | No loss: 0.656 against 0.658 at 3% loss | Removed |
| Every 8 s, which prevents the pause that measures the round trip | 1 to 3 points fewer in every weak group of `phone_networks` | Kept |
| Twice a second in the slow start of a viewer that may be fast | Model: resumers at 240 to 300 ms lose a frame | Kept |

## What failed

| Guess | Result in the model |
|---|---|
| Pace below the measured rate during a recovery, or at TCP's delivery rate | No fewer late frames, and up to a third fewer frames. The kernel's delivery rate also stays at its peak while the sender is idle |
| A gain of 1.25 | 0.62 instead of 0.68 on `varying`, on kernel links too: the rate rises too slowly |
| Pace at the sustained rate | 0.57 |
| Forget an overflow after 5 s | Loss on `policed` is 3.4% instead of 1.5% |

## A phone's CPU

350 of `main_job`'s phones were on one relay, pinned to one core, for 35 s. The machines were noisy, so each cell also has the
second relay of the same run. That relay got cheaper too, so it understates a gain.

| Change, cumulative | Core seconds, phones' relay / second relay |
|---|---|
| `3c65ee8` | 14.3 / 14.6, 12.2 / 12.7, 15.7 / 16.7, 12.6 / 13.8, 16.0 / 17.3, 13.5 / 14.8 |
| `TCP_INFO` only when an acknowledgement is overdue (model: 46 calls a second become 4.6), and fewer restarts | 15.8 / 17.2 |
| No measurement of the send queue five times a second | 11.3 / 13.1, 12.4 / 14.0 |
| A weak viewer writes when an acknowledgement arrives, and its heartbeat is 200 ms | 9.4 / 12.6, 11.3 / 14.3 |
| The final build, alternating with the last three runs of `3c65ee8` | 13.0 / 14.5, 12.6 / 14.1, 11.5 / 13.1 |

So the gain is −3%, 21% and 15% in the three pairs, and the gains of single changes are within the noise.
Reconnections fell from 20 to 34 per run to 2 to 4.
In a profile of the final build, `TCP_INFO` takes 0.3% of the core and timer interrupts take 0.6%.

The harness's clients acknowledge every second segment, so TCP's input cannot be reduced from the relay. Acknowledgements every 100 ms instead of 50
saved at most 5% more, and cost 1 point on `main_job`'s phones and, in the model, 2.4 on `varying`. They were not kept.

## Size

The design was expected to leave the scheduler smaller. It did not: 1,180 lines became 1,424. Selective acknowledgements and the recovery
margin are still needed under random loss, which no pacing rate removes.

## Distant fast joiners

Pacing a short queue at its measured rate cost fast viewers frames: after slow start overflows the queue, that rate is TCP's recovery
and not the link's. `distant_joiners` has 1,088 sessions at 3,760 to 4,500 kbit/s, with round trips of 180 to 260 ms and queues of 40 to 110 ms.
One run each, on 6 to 8 cores:

| Variant | Frames missed |
|---|---|
| `3c65ee8` | 79 |
| Pacing at the measured rate, except on near links in state full | 1,832 |
| The same, with no small window for a queue that only the round trip shows (the first guess) | 2,384 |
| No pacing below 1.5 times the stream's rate until the link is known to be slow | 452 |
| That, and no small window until then | 240 |
| **That pacing, and no larger margin until then** | 161 |
| All three | 297 |

With the bold row, shortened runs of `short_queues` and `token_buckets` had no late frame, as without it. The `varying` group's efficiency fell from 0.70 to 0.69,
and its reconnections rose from 12 to 46. The scenario still fails, as it does on `3c65ee8`. In it a relay also took its viewers' own short queues for a policer,
and refused standbys.
