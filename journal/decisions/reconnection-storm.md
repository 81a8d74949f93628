# 8,000 viewers at once

Status: superseded by [one overload controller](overload-controller.md). Package: `internal/stream/overload`.

## Problem

No run of `resume_8000` lost a frame or caused a keyframe, but its worst freeze sat at the limit of 1 s.

| Version | Worst freeze, ms |
|---|---|
| Early commits, shared machine | 953, 1,418, 1,160, 1,100 |
| Later, with other work on about three cores | 1,126, 1,162, 1,580 |
| The load generator verifies each chain once and collects garbage less often; idle machine | 999, 1,025, 924 |
| The same, with two key exchanges per relay core instead of one (not kept) | 1,007, 1,146, 952 |

## Timeline and roofline

One worker's 4,000 viewers in one run, in ms after the kill:

| Event | First | 10% | Median | 90% | Last |
|---|---|---|---|---|---|
| The kernel resets the connection | 45 | 59 | 119 | 191 | 210 |
| The ClientHello could reach a relay | 80 | 123 | 188 | 262 | 317 |
| TLS and the upgrade are computed | 83 | 211 | 473 | 733 | 907 |
| Accept arrives | 114 | 321 | 572 | 838 | 1,016 |
| The first frame arrives | 235 | 530 | 623 | 843 | 1,016 |

With free CPU the last frame would arrive at about 450 ms. The relays' handshakes took 4.7 s of CPU, half of it
cryptography, and the load generator's 5.6 s. On 32 cores that is 320 ms. Adding 80 ms before them, 125 ms of round trips
after them and one frame interval gives a roofline of about 560 ms, if nobody were sent a frame meanwhile.

The profile showed three gaps:

- **Delivery took as much CPU as the handshakes**, 9.7 s in the first second. Viewers that already had a picture caught up
  at full speed, one write per frame or acknowledgement, while others were frozen.
- **Relays needed up to 400 ms to fetch the match.** Queued key exchanges were always runnable, so the runtime polled the
  network only every 10 ms, and each step of the upstream handshake waited for that.
- **Page faults** of the growing heaps took 0.5 s in the relays and 0.9 s in the load generator.

No connection waited for a SYN retransmission, and no lock stood out. Token verification is a seventh of a relay's handshake.

## Changes

From here on, runs alternated on otherwise idle 32-core AMD EPYC (family 25) virtual machines. Each table is one machine,
and its columns are rounds. These runs kill the relay at 9 s of 12 s.

| Version | Worst freeze, ms | Median viewer's, ms |
|---|---|---|
| Old product, old load generator | 1,509 (invalid) / 983 / 917 | 922 / 599 / 620 |
| Old product, new load generator | 989 / 986 / 915 | 676 / 635 / 609 |
| Catch-up pacing, a yield before key exchanges, first frames first, a reserved file table | 775 / 802 / 774 | 507 / 538 / 502 |
| The same, and huge pages for the relays' heap | 784 / 676 / 718 | 476 / 430 / 430 |

So the gain is the product's. Single changes, each removed from the whole:

| Version | Worst freeze, ms | Median viewer's, ms |
|---|---|---|
| All changes | 829 / 762 / 710 | 527 / 476 / 451 |
| Without catch-up pacing | 1,114 / 881 / 831 | 589 / 517 / 476 |
| Without the yield to the network | 826 / 776 / 687 | 666 / 522 / 456 |
| The load generator without huge pages and its collection after the joins | 782 / 850 / 728 | 568 / 568 / 486 |

| Version, on another machine | Worst freeze, ms | Median viewer's, ms |
|---|---|---|
| All changes | 852 / 708 / 728 | 568 / 456 / 466 |
| Without the reserved file table | 774 / 797 / 763 | 522 / 532 / 522 |
| Without huge pages | 721 / 801 / 732 | 486 / 538 / 502 |
| Without priority for first frames | 714 / 751 / 740 | 456 / 461 / 476 |

Only catch-up pacing changes the worst freeze by more than the noise. The file table and huge pages each seem to gain about
50 ms, and the priority is for loaded relays (below).

- **Catch-up pacing** is the largest gain. A resumed viewer plays at real-time speed for up to a second, with about three
  frames per write. Sending only one frame per write would save more, but would replace the freeze by slow motion that
  no figure shows. That was not built.
- **The yield** may help the median viewer, whose frames no longer wait for the upstream, but not the last one.
- **Huge pages** cost 1 to 9 MiB of RSS at 8,000 viewers, and nothing measurable at 125.
- **In the load generator** a collection during the storm stalled all handshakes for about 100 ms in two profiles. It now collects
  once the joins have ended. Huge pages alone made its faults dearer (1.4 s), because the host had to supply all 2 MiB.
  Its unused ML-KEM key share costs 0.7 s, and stays because browsers send one.

The unchanged scenarios, with seeds 12, 501 and 502. The first run on a fresh machine was the slowest in most comparisons.

| Scenario | Before, ms | After, ms |
|---|---|---|
| `resume_8000` | 1,447 / 982 / 1,086 | 934 / 785 / 725 |
| `keyframe_storm` | | 856 / 877 / 789 |
| `resume_1000` | | 336 / 348 / 324 |

## Relays that are already loaded

In `loaded_failover` each one-core relay has 15 to 40% of its CPU left for 600 handshakes of 0.7 ms, so the result follows the
machine's speed. Viewers still waiting at 1.1 s start a second attempt, which makes a slow run much slower. Each pair of
rows is one machine, with the kill at 10 s.

| Version | Worst freeze, ms | Frames missed |
|---|---|---|
| Old product | 1,338 / 1,128 / 1,201 | 0 / 0 / 0 |
| A yield before every key exchange | 1,413 / 1,517 / 1,661 | 611 / 0 / 814 |
| Old product | 3,493 / 3,698 / 1,348 | 16,590 / 17,990 / 0 |
| A yield after each millisecond of key exchanges | 1,939 / 1,458 / 1,305 | 8,345 / 5,340 / 0 |
| Old product | 4,444 / 1,198 / 1,365 | 49,814 / 0 / 0 |
| Also priority for resumed viewers more than 700 ms behind (chosen) | 2,183 / 999 / 914 | 3,619 / 0 / 0 |

The first version was a regression: the loop took a whole time slice after each key exchange, which left handshakes a
third of the core. The old gate had the opposite fault. Its shortest sleeps did not poll the network, where the loop
waits when it yields, so a trace showed the loop running for 6 ms in 100. In the last pair's first round, the host was
taking CPU time from the machine.

## Resumes on loaded relays

In one of three runs of `cpu_at_125`, live viewers heard nothing for 700 ms and changed relay, and the earliest 1,000 missed 47,056 frames.
Three changes followed from reading the code:

- Urgent viewers had strict priority, so a burst of them could silence the live ones, which were then urgent on the next relay. They now gain 100 ms.
- Resumes were refused at an estimated CPU utilization of 1.2, even without a queue. The limit is now 1.6 until a queue lasts.
- Standbys resume without handshakes, so their bursts did not count as a storm, and each got its whole backlog at once. They now count.

They were measured only together, on machines whose speed varied, so the gain of each is unknown. One run per figure:

| Scenario | Before | After |
|---|---|---|
| `crowded_failover`, 32 cores: frames missed | 521, at `d9560ad` | 0, with a freeze of 413 ms and up to 2,815 viewers on a core |
| The same on 18 cores too slow to admit all 8,000 | 685,341; 1,159,142 at `8af61b8` | 578,735; 484,871 without the third change |
| `resume_8000`, 32 cores: longest freeze | 538 ms | 762 ms |
| `cpu_at_125`: frames that the earliest viewers missed | 47,056, 0, 0 | 0, 0 |

The later runs also had new viewers ask for a ticket at their second dial, to tell the surplus sooner. The longest answer in
`cpu_at_125` stayed at 2.7 and 4.3 s, so that was removed.

On another 32-core machine, `crowded_failover` then missed 181,471 frames at `664cc97`, in a valid run. The relays' viewer counts peaked at
2,521, 3,321, 2,290 and 2,302. So one survivor took far more than its third. How the standbys were spread was not recorded.
