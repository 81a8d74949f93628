# What the kernel spends on a viewer

Status: findings. Package: `internal/stream/socket`.

## Problem

A full relay spent 39 to 51% of its core in interrupts, about 320 µs per viewer and second. The [prototype](relay-levers.md) had 118 µs there,
and 343 in all against the product's 590 to 670.

## Method

One busy relay on one Zen 5 core served 400 to 1,000 viewers of one class, or a mix from which the fast viewers' figures were subtracted. `perf` sampled
that core, and each sample counts for one row. Packets were counted in the relay's network namespace, and a throwaway build counted each exit of the
filter's program. Other work ran on the machine, and the same work costs up to 20% more on one core than on another. So a lever's gain is its change
in counts times the profile's cost of one, unless it says otherwise. The profiler itself adds about 15 µs to each total.

## Before

| Per viewer and second | Fast | Phone | Wi-Fi, 0.2% loss | Phone, 1% loss and a short queue |
|---|---|---|---|---|
| Packets that arrive | 65 | 78 | 63 | 109 |
| Those that TCP gets | 17 | 30 | 22 | 102 |
| Of them: the viewer's messages | 3 | 12.5 | 3 | 13 |
| A write's last segment | 12.6 | 1 to 3 | 10.7 | 0 |
| While the filter is disarmed | 0 | 11 | 5 | 43 |
| With SACK | 0 | 0.1 | 2.7 | 44 |
| Packets sent | 13 | 20 | 15 | 57 |
| Pacing timers | 0 | 2 | 1 | 27 |
| Retransmissions | 0 | 0.1 | 0.5 | 3 |
| **CPU time, µs** | **450** | **660** | **670** | **2,000** |

Wi-Fi ran on a core that was three quarters idle, which raises its cost. A standby causes 0.2 pings per second. With 60% fast viewers and 40% phones, the time was:

| µs per viewer and second | Measured | With a network card, estimated |
|---|---|---|
| Polling the device, receive offload, and freeing dropped packets | 71 | 20 |
| The filter's program | 24 | 24 |
| IP and TCP input, with the freeing of sent data | 94 | 94 |
| Send calls, and packets that timers and acknowledgements send | 84 | 84 |
| Forwarding to the delay line, or the driver's transmission | 46 | 20 |
| Reads, `epoll` and `TCP_INFO` | 32 | 32 |
| Interrupts themselves, context switches and the profiler | 55 | 45 |
| Encryption | 31 | 31 |
| Other user code | 97 | 97 |

**The gap was the measurement's.** The prototype ran its XDP program on other cores, so the three quarters of all packets that it dropped cost the relay nothing.
The harness now charges each of them 1.3 µs, mostly for cache misses on a buffer that another core allocated. A card's driver runs XDP before it has such
a buffer. The rest of the gap was a defect: the filter was disarmed for a seventh of a phone's packets.

So the harness overstates a relay's time by about 85 µs, or a sixth. That was not corrected. No card was available to calibrate a correction, and
delivering XDP frames to a veth device, as a driver does, would drop packets at its fixed ring of 256.

## Each change by itself

| Change | Evidence | Gain for a mixed viewer |
|---|---|---|
| The program reads the packet in place, instead of four copies | It takes 12 µs instead of 24 in profiles | 12 µs |
| A silence is a timeout only after the least round trip plus 190 ms | A phone's flow was disarmed 1.1 times a second. Its socket now gets 19 packets instead of 28 to 30 | 15 µs |
| A busy relay asks phones for an Ack every 100 ms instead of 50 | 3.7 fewer reads and 4.5 fewer packets sent per phone, but 2.4 more TCP acknowledgements pass | 23 µs |
| The filter holds a weak viewer's acknowledgements for 130 ms instead of 60 | No gain at first: the repeat of a dropped acknowledgement did not end a silence, so false timeouts tripled. With that corrected, a phone's socket gets 5 packets fewer | 7 µs |
| No `SIOCOUTQ` beside `TCP_INFO`, unless that counts more bytes than were written | The call took about 38 µs of a lossy phone's | 1 µs |
| The filter is armed again after 100 ms on average, instead of 200 | Not measured | |
| The device is polled every 2 ms instead of 4 | 543 / 537 / 538 ± 35 µs at 4 / 2 / 1 ms, alternating in one run with 1,650 viewers. `6194cdb`: 732 / 735 at 4 / 2 ms | None, but frames wait less |

By their counts they together save about 58 µs, or 11%, and halve the packets that a phone's socket gets. In three simultaneous runs with 270 phones, the efficiency was 0.785 with the
earlier timeout and interval, 0.786 with the new ones, and 0.788 with the longer hold before its correction. Loss probes and retransmissions did not change.

**Whole runs are too noisy to confirm that sum.** In two simultaneous pairs with 750 mixed viewers and swapped cores, `24afa054` took 411 and 543 µs, and the
new build 423 and 467, which is 7% less on average. The counts repeat: TCP got 21 packets per viewer and second and now gets 16, and 15.3 sent packets became 13.6.

The longer timeout also keeps the filter armed for distant fast viewers. In one pair of runs with and without the filter, 140 of them at 130 to 300 ms, half with 0.3% loss,
and 50 on Wi-Fi missed no frame. TCP got 34 packets instead of 104, with as many retransmissions and no higher frame age.

### Fewer Ack messages

These are from the scheduler's model, with 500 of `main_job`'s phones. Writes include heartbeats.

| Interval | Acks / writes per second | Frame / base efficiency | Median age, ms |
|---|---|---|---|
| 50 ms | 15.2 / 14.4 | 0.801 / 0.865 | 272 |
| 100 ms, with 25 ms more window | 9.3 / 10.4 | 0.793 / 0.856 | 286 |
| That, and T1 frames may lag 50 ms more | 9.3 / 10.3 | 0.798 / 0.852 | 310 |
| That, but 50 ms beyond a lag of 500 ms | 10.8 / 11.6 | 0.802 / 0.858 | 307 |
| **That, but 50 ms below 0.55 of the stream's rate** | 10.4 / 11.0 | 0.801 / 0.856 | 307 |
| The same with 130 ms | 9.3 / 10.0 | 0.799 / 0.849 | 328 |

So a phone keeps its number of frames, and pays with a point of base frames and 35 ms. On kernel links the efficiency was 0.771 without and 0.773 with it,
and the median age 291 and 325 ms. With a driver that is 80 ms late the age rose from 340 to 374 ms and the saving was small, so the interval stays 50 ms there.
With audio, a phone saves as many Acks, but only one write per second.

## What failed

| Guess | Result |
|---|---|
| XDP on the veth device avoids receive offload | Its copy costs more: 99 µs for polls and the filter, against 83 at tc |
| Batches of 4 ms cost CPU time, because they overflow the ring and wake `ksoftirqd` | They do overflow, but see the last change above |
| Thinning a paced phone's acknowledgements is free between its repairs | [It costs frames](lossy-viewers.md#a-second-attempt) |

## Without host settings

| Per mixed viewer and second | CPU time, µs | Packets that TCP gets | Packets sent | Pacing timers |
|---|---|---|---|---|
| The shipped settings and the filter | 516 | 16 | 14 | 0.6 |
| The shipped settings | 576 | 66 | 15 | 1 |
| Neither, with Acks every 50 ms | 1,112 | 72 | 43 | 10 |

Each row is one run with 750 viewers. The first two ran together, and omit the 15% of the time that the host withheld.

`deploy/sysctl.conf` matters more than the filter. Without `tcp_tso_rtt_log`, the kernel sizes offload packets by the pacing rate, which a socket option can only lower.
A relay then sends three times as many packets, and bbr needs about 30 timers per second for a phone. Unpaced phones would save about a sixth (estimate), but
1,260 viewers per provisioned core need less than half of that time. So the target without privileges needs at least that setting. It belongs to a network namespace, so a container can have it although its host does not.

## The limit

A fast viewer needs ten writes per second, because three frames per write use most of its 100 ms. Each write costs about 11.5 µs to send and forward, 6 for its
acknowledgement and 3.5 to encrypt, and the arrival of 65 packets costs 75. That is 285 µs before the loop, the scheduler, joins and any Ack message, and a phone's
figure is about 300. So the kernel and the cipher allow 2,600 viewers per provisioned core in the harness, with no idle time. The relay needs about 1.55 times that time.
No remaining lever that was found exceeds 3%: opening Ack messages without `crypto/tls` (10 µs), the uplink's probes and Go's `sysmon` (1% of a core each), and fewer Acks from fast viewers (5 to 12 µs).
