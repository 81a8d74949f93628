# What consumes the margin of `main_job`

Status: rejected. Package: `internal/stream/fanout`.

## Problem

One search had put `b7504c9` at 0.95 times the viewers of `3c65ee8`, and the target was 1.3. Trials failed while the
relays reported a utilization of 0.7. No change below was kept.

## Method

The machines were virtual, with 32 cores and nothing else running unless stated. A throwaway build logged each relay's
runs, writes and loop time by priority every 2 s. Efficiency was computed from 500 phones instead of 100. Variants were
also compared side by side: four clusters of one relay core each, with the audience of `main_job`, and with the cores
rotated in each round.

## The cost of a write is not constant

With the same build and audience, a relay's 9,000 planned writes per second took from 19% to 54% of its core, and
changed by half within 2 s. On a machine with other work they took from 11% to 48%. The profile is flat, and consists of
cache misses, so the cause is probably the host's memory system. A relay has a third of its core to spare for most of a
trial, and nothing for a few seconds. Those seconds set the p99, and the utilization at the trial's end does not show
them.

Three survivors with 4,000 viewers, in percent of all samples. Unlike [earlier profiles](oldest-frames.md), each sample
counts once.

| | `8457f28` | `3c65ee8` |
|---|---|---|
| Receiving packets, nearly all of them TCP acknowledgements | 33.1 | 32.0 |
| Sending packets, with the harness's forwarding | 14.9 | 14.6 |
| The rest of the send calls: pages and copies | 10.5 | 10.7 |
| AES-GCM | 8.9 | 10.0 |
| Loop, scheduler and the rest of `crypto/tls` output | 13.6 | 13.9 |
| Reading Ack messages and `TCP_INFO` | 5.5 | 8.0 |
| Handshakes, tickets, the collector and the runtime | 5.8 | 5.3 |
| Ingest and uplink probes | 2.8 | 2.5 |
| Idle, on the killed relay's core | 4.6 | 3.1 |

The first four rows are 71% of the busy time, and depend on bytes and packets. A relay with 1,150 viewers received
91,000 packets per second, at 4 µs each. A gain of 1.3 would have to remove four fifths of all the other work.

## Suspected regressions

| Suspect | Finding |
|---|---|
| The ring's buffer pool is gone | No. The collector takes 0.7% of a core, against 0.3% |
| The loop is slower | No. Side by side with 1,250 viewers, the mean p99 of six rounds is 105 ms against 135 for `3c65ee8`, and the efficiency 0.732 against 0.728 |
| Phones get fewer frames on idle relays | **Yes.** 0.783 / 0.785 against 0.789 / 0.789, with a minimum of 0.77. Without the pacing of weak resumers it is 0.787, and without `maxRiseRatio` also 0.787. On a machine with other work it was 0.775 against 0.787 |
| Handshakes after the failover | **Yes.** Half of the viewers replace their standby within 9 s, so each survivor does 75 to 130 handshakes per second, for an estimated 6 to 14% of its core, when it is fullest. `3c65ee8` has the same burst, but accepts them. Now a full relay refuses and revokes standbys, 970 to 2,500 times per trial for fast viewers alone, and they return |

## Each change by itself

| Change | Its own effect | Why it was not kept |
|---|---|---|
| Near viewers replace a standby within 36 s instead of 9 | With 4,100 viewers, p99 115 / 83 ms and efficiency 0.750 / 0.777, against 92 / 94 and 0.767 / 0.762. With 72 s, handshakes fall to 12 to 48 per second | A second fault finds viewers without a standby. Near viewers of `distant_failover` froze for 730 ms instead of 556, and the limit is 700 |
| Phones are due after 75 ms instead of 180 | In 16 pairs, efficiency 0.760 against 0.757, and p99 95 ms against 87 | It exchanges one limit for the other |
| `GOGC=200` instead of 50 | The collector takes 0.2% instead of 0.7%, and in `joins` 1.3% instead of 5.4%. In 16 pairs, p99 93 ms against 89, and efficiency 0.758 against 0.759 | No gain in `main_job`, for 59 MiB |
| Reading a session's memory and cipher state ahead, with independent loads | A run takes 6% less on a slow host, and 3.5% without the cipher's state. That is about 3% of the core. In six pairs, p99 114 ms against 105, and efficiency 0.739 against 0.732 | It needs reflection into `crypto/tls`, and trials cannot resolve it |
| A new frame also runs a phone that waits for an Ack | In six pairs, p99 114 ms against 105, and efficiency 0.737 against 0.732 | Within the noise |
| Phones acknowledge every 100 ms, with a window that is 33 ms longer | A third fewer runs save 4% of the core. Efficiency falls by 0.012 to 0.015 | The margin is 0.014 |
| `TCP_QUICKACK` off before each read, so that the next write carries the acknowledgement | It saves 0.4% of the core, and the call costs 0.8% | No gain |
| No heartbeat timer just before a planned write | Those runs take 1 to 2% of the core, and nothing when it is full | No gain |
| One stack growth to 32 KiB per handshake | In `joins`, copying stacks takes 1.6% instead of 3.3% | Each waiting handshake would hold that memory |
| No periodic restart of bbr | Efficiency 0.764 instead of 0.784 | |

Two designs were not built. A socket filter could drop some TCP acknowledgements, but it cannot recognize the last one
of a write, and the lookup that precedes it is a third of their cost. A relay could tell its viewers that it is busy, so
that only they postpone their standbys. That would keep the 9 s elsewhere, and gain about 3% by estimate.

## Result, and the distance to the roofline

Alternating searches at `2d0fa5b`. Every target is missed, except the one without host settings.

| Per core | `2d0fa5b` | The other | Ratio |
|---|---|---|---|
| `main_job` against `3c65ee8`, seeds 61 to 63 | 955 / 955 / 980 | 980 / 930 / 955 | 1.00 |
| `fast_viewers` against Nchan | 1,330 / 1,600 | 1,060 / 1,000 | 1.25 / 1.60 |
| `fast_viewers` without host settings against `3c65ee8` | 1,150 | 1,150 | 1.00 |
| Joins per second against `3c65ee8`, whose tickets come from a coordinator | 430 / 370 | 600 / 650 | 0.72 / 0.57 |

The host stalled during parts of the third `main_job` search. The other rows had one relay core on a machine with other
work, where one trial with only 500 viewers failed with a p99 of 119 ms. Just above the capacity without host settings,
two of three trials had a p99 of 379 and 481 ms, and at least one lost frames. `3c65ee8` had 108 to 155 ms there.

In the 15 `main_job` trials, the busiest survivor's final utilization was 1.04 times the mean at the median, and at most
1.13 times. Its viewers were 1.02 and at most 1.05 times the mean. `0dd0f9d` has later changes of the scheduler. With
3,720 viewers it passed four of four trials, and `2d0fa5b` two of four. One of those failures, while the host stalled,
had a late frame.

955 is 62% of the roofline of 1,540, which was computed on another machine at a constant speed. The limit is the
kernel's work per byte and packet, in the host's slowest seconds.

At `62cf862`, viewers [close a connection at a frame's deadline](late-frames.md), and phones reconnect 759 to 873 times per trial instead of 310 to 366.
The search was not repeated. Four alternating trials with 3,680 viewers had these results:

| | `62cf862` | `3c65ee8` |
|---|---|---|
| Fast viewers' p99, ms | 93 / 84 / 85 / 118 | 153 / 170 / 96 / 141 |
| Late frames | 0 / 0 / 0 / 0 | 1 / 1 / 3 / 0 |
| Other failures | One refused viewer in the first, and an efficiency of 0.752 in the last | An efficiency of 0.769 in the second |
