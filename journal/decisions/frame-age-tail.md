# Why the fast viewers' p99 failed on relays with idle time

Status: current. Package: `internal/stream/fanout`.

## Problem

With [the levers](relay-levers.md), `main_job` still failed on the fast viewers' p99 frame age, at 109 to 180 ms. Its relays were 10 to 30% idle,
and the old frames came mostly 10 to 22 s after the kill. These alternating searches ran on 32 Zen 3 cores:

| Build | Viewers per provisioned core | Time that the virtual CPUs waited for the host, s |
|---|---|---|
| `a51fab15` | 1,022 / 1,168 / 1,138 | 154 / 5 / 40 |
| `6194cdb` | A timeout / 1,058 / 1,030 | 29 / 82 / 20 |

## Method

A throwaway build recorded each frame's arrival at the relay, each run of a session with its due time, and each yield of the loop. The load generator
recorded when each old frame left the relay's kernel and arrived. Joined by connection and sequence, they divide a frame's age into five parts.
Later runs also timed a fixed arithmetic loop and 100 cache misses every 250 ms. The machine had shared Zen 5 cores.

## Where the time went

One trial of `main_job` had 5,200 viewers. Cells are means in ms, for the frames older than 100 ms.

| Relay and period | CPU in use | Share of its frames | Upstream | Held by the plan | Waiting for the loop | In the kernel | Link |
|---|---|---|---|---|---|---|---|
| 1,328 viewers, steady | 69% | 0.03% | 15 | 77 | 2 | 3 | 7 |
| 1,397 viewers, steady | 86% | 1.2% | 13 | 65 | 33 | 1 | 3 |
| 1,639 viewers, after the kill | 82% | 2.1% | 9 | 42 | 65 | 1 | 3 |
| 1,752 viewers, after the kill | 89% | 16% | 12 | 6 | 205 | 1 | 5 |
| 1,810 viewers, after the kill | 99% | 40% | 15 | 18 | 121 | 1 | 4 |

**The idle time was an average over seconds in which the core was full.** In the third row, 91% of the old frames fell within two seconds, and in the fourth 99% within
five. Outside them, relays at 75 to 90% had at most 0.3% of old frames.

**The core's speed varies, although the host withholds no time.** With a constant 1,160 viewers, one relay's CPU use went from 62 to 91% and back within five seconds, and
the same write took 15, 22 and 17 µs. A second relay slowed in the same seconds. In a later pair of runs, the arithmetic loop took 3.1 to 4.2 µs while a relay kept up, and 4.0 to 5.8 µs
while one did not. That fits a busy sibling thread on the host. The p99 allows about two such seconds on one relay, and the longest phase is the likeliest to have them.

These guesses were wrong:

| Guess | Evidence |
|---|---|
| The congestion window, pacing or bbr's probes delay keyframes | A frame left the kernel 0.7 ms after its write, at the median. Under 1% of the old frames were on bbr, and on a full core 2% were keyframes |
| Handshakes for replaced standbys delay the loop | With 1,747 viewers and 103 handshakes per second, at 82% CPU, 0.04% of the frames were old |
| Collections delay it | They take 1.5% of the core, and the same run had eleven |
| A full core recovers by larger writes | From 3 to 6.5 frames per write, a viewer still cost 545 to 626 µs per second, on cores that were also slower. Bytes and their acknowledgements cost most |

## Changes

| Change | Reason |
|---|---|
| Phones are due after 150 ms instead of 60 | They take 45% of the core, and only they can give any back. With 60 ms, fast viewers were late before phones had given most of it |
| A fast viewer's heartbeat is due at once | It waited with the phones, and would now have reached the viewer's silence timeout |
| A planned write also measures the send queue | A timer did that every 2 s, on a cold socket, and then caused a run. It took 0.7% of the core |
| The plan counts from capture | Frames that arrive older than 21 ms are written in pairs, and from 55 ms singly. Only idle time pays for those writes, so a distant relay loses no capacity |

The scheduler's model gives the price for phones. Their efficiency is 0.796 with a run every 10 ms, 0.775 at 100 ms, 0.755 at 150 and 0.710 at 200. So they can absorb a slow
second, but not a core that stays full.

These trials alternated on 32 Zen 3 cores, with 5,400 viewers, which is beyond the capacity of both builds. The second also has [the cheaper join](tls-handshakes.md#a-second-round).
The host delayed the first build more in every pair, so they overstate the gain.

| | Before | After |
|---|---|---|
| Fast viewers' p99, ms | 242 / 236 / 262 | 183 / 225 / 126 |
| Phones' efficiency | 0.725 / 0.708 / 0.709 | 0.733 / 0.712 / 0.753 |
| Viewers refused | 245 / 58 / 63 | 0 / 2 / 0 |
| Time that the virtual CPUs waited for the host, s | 24 / 29 / 7 | 2 / 2 / 1 |

## Keyframe bursts

A write with a keyframe takes as long as three or four others, and in a popular match's burst every write behind it was late. It was made due 30 ms after them.
A resumed viewer whose link is known to be fast also followed the plan at once, instead of after 2 s. The two changes were measured together, on top of
[the kernel's savings](kernel-time.md), with 5,400 viewers on 32 Zen 3 cores:

| | Before | After |
|---|---|---|
| Fast viewers' p99, ms | 135 / 109 / 97 | 128 / 92 / 88 |
| Phones' efficiency | 0.764 / 0.769 / 0.780 | 0.762 / 0.780 / 0.786 |
| Result | Failed / failed / passed | Failed / passed / passed |
| CPU time per viewer and frame, µs | 17.9 / 18.0 / 17.0 | 17.9 / 16.9 / 16.2 |
| Time that the virtual CPUs waited for the host, s | 1.8 / 1.3 / 1.6 | 1.3 / 1.2 / 0.8 |

The new build ran second in each pair while the machine became faster, so the gain is not proven. An earlier series was invalid, because the host withheld 25 to 49% of its time.
**Both limits are now reached together:** the efficiency is 0.77 at a p99 of about 108 ms. Another order of service can therefore gain little.

Alternating searches then gave that build 1,198 / 1,370 / 1,332 viewers per core, against 985 / 1,040 / 1,040 for `6194cdb`.

**Both changes were reverted,** because they made a failover onto nearly full relays worse. These are runs of `crowded_failover`, whose kill moves 2,000 viewers. All but the first two runs with the changes alternated.

| | Two earlier commits, two runs each | With the changes |
|---|---|---|
| Longest freeze, ms (limit 500) | 241 / 222 / 346 / 273 | 835 / 610 / 935 / 2,095 |
| Frames missed | 0 | 0 / 0 / 0 / 408 |
| Reconnections | 2,000 to 2,003 | 2,599 to 2,868 in three of them |

The two were not separated. The further reconnections suggest that the survivors left some viewers without a write for their silence timeout.
The mistake was to judge an order of service by `main_job` alone, where the phones absorb an overload.

## What failed

**Writing pairs of frames while the core has idle time** should have left 45 ms for a burst instead of 12. In `fast_viewers` with 3,900 viewers on two cores, the p99 was
256 / 118 / 174 ms against 105 / 143 / 120, and the CPU was 93 to 101% busy instead of 84 to 90%. The virtual CPUs waited 108 / 1 / 17 s against 1 / 6 / 1, so the host spoiled two of
the three. Alternating every 4 s on one full core showed no gain either. It was not kept.

These were not built:

| Idea | Why not |
|---|---|
| Keyframes leave at once | The plan spreads a match's keyframes over three frames. Sent together, their acknowledgements would return together, and the loop cannot defer those |
| Handshakes run only in the loop's idle time | They take about 5% after a failure. While a crowd arrives there is no idle time, and the first frames' p99 has a margin of 150 ms |
| A least heap size | Collections take 10% in `joins`, whose heap is tiny, and 1.5% in `main_job` |

The shorter hold for frames that arrive old has only unit tests. No trial had a slow path between nodes.
