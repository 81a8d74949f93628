# Telling a delay from a slow link

Status: superseded by [rewriting the scheduler with slack](scheduler-rewrite.md). Package: `internal/stream/scheduler`.

This describes the scheduler of `8af61b8`.

## Problem

With 70,000 viewers of 250 kbit/s streams on 140 busy machines, about 10 of 26,000 fast viewers lost frames, and weak
viewers received 67 frames late. In `kernel_links.yaml`, 3 of 25 distant viewers lost frames in their first GOP.

## Causes

Each symptom was reproduced on virtual time, with 9,600 viewers per row. The causes come from those traces, not from the
real run. `TestDelaysRarelyCauseViolations` is a smaller version.

| Conditions | Cause | Change | Viewers with a violation |
|---|---|---|---|
| Two pauses of up to 250 ms during a join | The pause lowered the sustained rate, and the burst after it was capped. The next frame was withheld, so no sample could correct the rate | The burst undoes the pause's sample; an idle link gets the least margin | 317 to 12 |
| Up to 250 ms of new delay, and a pause | With 30 ms of extra delay a link counted as busy, so the stream's rate looked like its limit | A fast link tolerates 300 ms | 563 to 7 |
| Four pauses of up to 500 ms | The same, and a predicted lag counted as proof | A frame must really have waited | 132 to 4 |
| Slow start, RTT of 150 to 350 ms | The wait for TCP's second flight counted as transfer time, so a 307 ms round trip measured 11 ms and the allowance for slow start vanished | Use the whole least sample during slow start | 2,233 to 0 |
| 120-140 kbit/s, an outage, then 90-100 kbit/s and 6 kB of other traffic | The rate from before the outage was trusted | The margin of a new connection applies for 800 ms | 711 to 10 |

The last row needs the other traffic: with 3 kB no frame was late. Its likely source is heartbeats and the viewer's
handshakes with other relays.

After the changes, `kernel_links.yaml` passed with no missed frame for distant viewers.

## Costs

On virtual time, base efficiency went from 0.9164 to 0.9156 on `below_base`, from 0.874 to 0.872 on `varying`, and from
0.882 to 0.877 on `outages`. More distant joiners in slow start wait for the next keyframe: their p99 time to the first
frame rose from 2.7 to 3.2 s. That of nearby fast viewers did not change.

## What failed

| Option | Result |
|---|---|
| Tolerate 300 ms at any delivery rate | 1.6 late frames per 100 viewers on `varying`. Requiring 0.6 times the stream's rate removed them |
| 150 ms more margin for a joiner's keyframe | 21 to 14 in the first row, for 160 ms more p99 time to the first frame |
| A deeper queue on fast links | No gain |
| Forget brief evidence of weakness sooner | 4 to 2 in the third row; not worth the rule |
| Drain steady weak links every 10 s, not 5 | 0.1 points on `below_base`, 0.6 with a busy driver; but 5.6 late frames instead of 4.0 per 100 viewers whose route grew |

## Recovery and resumes

3 of 3,000 viewers stayed weak over 20 s after their link recovered. They shed a few T1 frames on a predicted queue, so
they never sent enough to measure a higher rate. Allowing 500 ms of lag from 0.93 times the stream's rate left none;
a threshold of 1.0 with a longer wait after dips left 3.

Before its first acknowledgement, a resumer was assumed to have 1.5 times the stream's rate. For 400 slow resumers, 12
frames after the first were stale. Assuming 0.25 times left none.

## Token buckets

[proven-capacity.md](proven-capacity.md) has the later fix. At this point the audit's `shaped_frame_age` still failed, and its count varied widely on a loaded host. Over all scenarios it had 37
late frames before the resumer's change and 6 after it, in one run each.

Withholding the allowances for delay from links below half the stream's rate showed no gain: 9 late frames in one run
of `random`, against 0 with the allowances and 1 before any of these changes. It raised the first row's count from
12 to 19, so it was not kept.
