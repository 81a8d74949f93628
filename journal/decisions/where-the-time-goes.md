# Where the time goes

Status: findings. Package: `internal/stream/fanout`.

The main job is live, so its duration is fixed, and its cost is the relays' CPU time per viewer. Repeat this after each big change,
with a count near the capacity:

```sh
sudo bin/tuvalo-bench capacity --runs 1 --viewers 4000 --phases
```

**The size is the largest that 32 cores hold: four relays with one core each, 20 matches, and a load generator on the other cores.**
The peak has 75 times the viewers. With four relays, "90% of the machines" is the last one, so each has its own figure, and the quantiles are those of viewers and frames.

## Before the relay's levers

One run of `main_job` with 4,000 viewers, on an otherwise idle machine whose hypervisor withheld 0.2% of its time. The product is that of `9c28ba1f`.
The count is just above the capacity: the fast viewers' p99 was 122 ms, the phones' efficiency 0.755, and two phones were refused. `6194cdb` had 159 ms and 0.728 in the run before it.

| | Measured | Limit | Ratio |
|---|---|---|---|
| CPU time per viewer and second, on the three survivors | 745 µs | 488 µs | 1.5 |

The limit is [the roofline](main-job-margin.md) of this design: TCP's input, Go's AES-GCM, one write per three frames and the harness's forwarding take 383 µs for a
fast viewer and 617 for a phone, and joins take 27. It allows 1,540 viewers per provisioned core. It is no limit of the hardware, because fewer packets or a faster cipher lower it.

| Phase | What is timed, in ms | p50 | p90 | p99 | Last | Long tail, p90 to last |
|---|---|---|---|---|---|---|
| Join, 0 to 30 s | First frame, fast viewers | 333 | 599 | 911 | 4,932 | 4,333 |
| | First frame, phones | 2,048 | 4,751 | 6,881 | 9,310 | 4,559 |
| Steady, 30 to 40 s | Frame age, fast viewers | 17 | 51 | 84 | 148 | 97 |
| | Frame age, phones | 285 | 804 | 1,567 | 4,073 | 3,269 |
| Failover, 40 to 50 s | Freeze of a fast viewer that moves | 100 | 137 | 297 | 332 | 195 |
| | Frame age, fast viewers | 49 | 96 | 150 | 320 | 224 |
| | Frame age, phones | 376 | 865 | 1,597 | 4,075 | 3,210 |
| Recovered, 50 to 62 s | Frame age, fast viewers | 27 | 74 | 91 | 186 | 112 |
| Saving, from 30 s | Capture to acknowledgement | 8 | 11 | 14 | 27 | 16 |

First frames include those of the viewers that replace others later in the run. The next table has each relay core's time in percent, from `/proc/stat`.
Computing is user code, mostly encryption and the loop. Sending is system calls. Receiving is interrupts: acknowledgements, and the packets that they or pacing timers release.

| Phase | Computing | Sending | Receiving | Disk | Waiting for frames | Viewers of each relay | Their fast viewers' p99, ms |
|---|---|---|---|---|---|---|---|
| Join | 29-30 | 16-17 | 28-30 | 0 | 24-26 | 911 / 1,028 / 1,020 / 1,034 | 107 / 86 / 86 / 86 |
| Steady | 34-35 | 19-22 | 40-42 | 0 | 2-6 | 946 / 1,013 / 1,018 / 1,016 | 83 / 75 / 79 / 90 |
| Failover | 37-39 | 19-20 | 42-44 | 0 | 0 | 1,265 / 1,313 / 1,401 | 166 / 143 / 124 |
| Recovered | 32-35 | 20-24 | 42-44 | 0 | 0-2 | 1,241 / 1,330 / 1,424 | 84 / 90 / 99 |

Saving is far from any limit. The three archive nodes used 0.9 cores together, the two origins 0.75 and the coordinator 0.07. Their one disk had a request in flight
for 21 to 26% of the time. The load generator's cores were half idle.

### Why the last ones were last

| Phase | Cause |
|---|---|
| Join | Phones wait for their links: a keyframe takes them about half a second, and they have no link for 2.5 of every 17.5 s. The slowest fast viewers were probably among the 12 to 19 whose ticket said that the service was full |
| Steady | The relays are busy, and batch up to three frames per write, which holds a frame for 67 ms. The phones' oldest frames were on a link when its outage began |
| Failover | **More work, on full cores.** The survivors gain a third more viewers, and their user time rises by 4 points for handshakes. Relays answered `overloaded` 2,759 times in the run. The relay with the fewest viewers had the highest p99, so the cause is not an uneven split |
| Recovered | More work: the p99 follows the number of viewers |

The machines were busy, and did not wait, so each needs less to do per viewer. Receiving is the largest part.

## After the relay's levers

These are three runs of `a51fab15` with 4,000 viewers, alternating with `6194cdb`, on Zen 5 cores. The table above is from another machine, so compare only with [`6194cdb` in these runs](earlier-measurements.md#capacity-before-the-work-on-the-tail).
All three failed on the fast viewers' p99. The second also had a freeze of 587 ms and an efficiency of 0.769. The tables show the first.

| Phase | What is timed, in ms | p50 | p90 | p99 | Last | Long tail, p90 to last |
|---|---|---|---|---|---|---|
| Join | First frame, fast viewers | 278 | 535 | 829 | 997 | 462 |
| | First frame, phones | 1,546 | 3,891 | 6,062 | 7,617 | 3,726 |
| Steady | Frame age, fast viewers | 41 | 76 | 83 | 159 | 83 |
| Failover | Freeze of a fast viewer that moves | 157 | 212 | 316 | 329 | 117 |
| | Frame age, fast viewers | 45 | 81 | 102 | 279 | 198 |
| Recovered | Frame age, fast viewers | 55 | 110 | 193 | 348 | 238 |
| Saving | Capture to acknowledgement | 7 | 10 | 12 | 17 | 7 |

| Phase | Computing | Sending | Receiving | Disk | Waiting for frames | Viewers of each relay | Their fast viewers' p99, ms |
|---|---|---|---|---|---|---|---|
| Join | 19-21 | 13-15 | 24-29 | 0 | 36-44 | 1,154 / 966 / 1,073 / 801 | 83 / 81 / 91 / 90 |
| Steady | 14-16 | 13-14 | 27-33 | 0 | 39-44 | 1,120 / 956 / 1,091 / 826 | 83 / 84 / 83 / 82 |
| Failover | 21-26 | 16-18 | 36-46 | 0 | 10-25 | 1,401 / 1,436 / 1,151 | 91 / 100 / 115 |
| Recovered | 25-27 | 16-20 | 39-51 | 0 | 1-20 | 1,406 / 1,378 / 1,206 | 218 / 162 / 127 |

A viewer costs 590 µs per second in the steady phase, and 670 on the survivors at the end. That is 1.2 and 1.4 times the limit above.

**The tail has moved from the failover to the phase after it,** in all three runs, whose p99s there were 193, 219 and 154 ms. Even relays that were 11 to 20% idle exceeded 100 ms. [A later trace](frame-age-tail.md) found seconds in which their cores were slower, and full.
Standbys are now replaced over 36 s, so their handshakes fall into that phase, and planned writes leave only about 20 ms of the limit for them. The split is also less even than before.
Those were the guesses at the time, and the handshakes were not the cause. Receiving is still the largest part.

| Further single trials | Fast viewers' p99, ms | Result |
|---|---|---|
| 3,000 viewers | 83 | Passed |
| 4,000 without the host settings and the filter | 494 | Failed, and refused 514 fast viewers |
| 5,000 | 278, and 252 for `6194cdb` | Both failed, and refused 189 and 381 viewers |

## After the work on the tail and the kernel's share

This is the middle one of [three trials](frame-age-tail.md#keyframe-bursts) with 5,400 viewers, or 1,350 per provisioned core, on Zen 3 cores. It passed, as did one of the others.

| Phase | What is timed, in ms | p50 | p90 | p99 | Last | Long tail, p90 to last |
|---|---|---|---|---|---|---|
| Join | First frame, fast viewers | 266 | 545 | 809 | 1,381 | 836 |
| | First frame, phones | 1,526 | 3,871 | 6,103 | 8,129 | 4,258 |
| Steady | Frame age, fast viewers | 41 | 76 | 82 | 145 | 69 |
| Failover | Freeze of a fast viewer that moves | 150 | 220 | 317 | 448 | 228 |
| | Frame age, fast viewers | 44 | 79 | 108 | 283 | 204 |
| Recovered | Frame age, fast viewers | 43 | 78 | 92 | 273 | 195 |

| Phase | Computing | Sending | Receiving | Disk | Waiting for frames | Viewers of each relay | Their fast viewers' p99, ms |
|---|---|---|---|---|---|---|---|
| Steady | 21-23 | 18-20 | 29-31 | 0 | 28-30 | 1,316 / 1,391 / 1,368 / 1,317 | 81 / 83 / 81 / 84 |
| Failover | 29-31 | 23 | 36-37 | 0 | 9-12 | 1,858 / 1,737 / 1,796 | 94 / 93 / 135 |
| Recovered | 26-30 | 22-24 | 35-36 | 0 | 10-16 | 1,873 / 1,698 / 1,824 | 85 / 100 / 91 |

A viewer costs a survivor 483 µs per second, and 515 in the trial that failed. Trials pass up to a mean of about 90% of the core, because its speed varies from second to second.
**1.6 times `6194cdb` needs 2,230 viewers on a survivor, at 405 µs each, which is a sixth less.** No part of the user code is that large. This profile is of a Zen 5 core with
1,446 viewers and 132 handshakes per second, twice a survivor's, before phones sent fewer Acks. Cells are percent of the busy time.

| Interrupts | The harness's forwarding | Send calls | Read calls and `epoll` | Sealing | Opening Acks | Loop and scheduler | Handshakes and tickets | Upstream | Collector, runtime, probes |
|---|---|---|---|---|---|---|---|---|---|
| 36 | 9 | 15 | 4 | 6 | 3 | 6 | 13 | 3 | 4 |

The kernel has 64%, of which [the harness causes a part](kernel-time.md). Removing the whole loop and scheduler would gain 6%.

### Other workloads

Each cell is one trial on Zen 3 cores, alternating with `6194cdb`, and gives the fast viewers' p99 in ms. The limit is 100. These are no searches.

| Workload | Viewers | `6194cdb` | This build |
|---|---|---|---|
| `main_job` without host settings and the filter | 2,600 | 451, with refusals and lost frames | 95, passed |
| | 3,200 | 276, with 46,552 missed frames | 466, with 200,721 missed frames; 1.8% stolen |
| | 3,800 | 293, with 40,747 | 891, with 388,810; 2.9% stolen |
| One match of 6 Mbit/s at 60 fps, with keyframes of 200 kB, on one core | 500, or 3.0 Gbit/s | 110 | 54, passed |
| | 700, or 4.2 Gbit/s | 172 | 115, at 63% CPU |
| `fast_viewers`, on two cores | 3,200, or 4.0 Gbit/s per core | 78, passed at 100% CPU | 84, passed at 64% |
| | 3,900 | 193, with 352 refusals | 104, at 78% CPU |

Trials with 900 and 4,600 viewers were invalid for this build, because the host withheld 16 to 27%. The 60 fps trials changed `synthetic.FrameRate` in the harness.

- **An audience without phones gains least.** Nobody can absorb its keyframe bursts, so it fails with a fifth to a third of the CPU idle.
- **Far beyond its capacity, without host settings, this build misses more frames than `6194cdb`.** Its trials had more stolen time, and the cause was not traced.
- **It needs more memory:** 216 MiB against 163 with 3,200 viewers on two cores, and 235 against 181 with 3,900. A further viewer costs both about 27 KiB. The fixed part was not traced.

## The load generator

With 8,000 viewers on eight relay cores, the load generator and the other nodes kept the remaining 24 cores 86 to 90% busy. The run was valid, with polls at most 176 ms apart (p99 19 ms) and
a delay lines' p99 lag of 8 ms. With 4,000 viewers on 28 cores these figures are 22, 3 and 2 ms. So a viewer costs it 2.5 ms per second, and 28 cores carry about 9,000.
