# Cubic or bbr on the shaped links

Status: current. Package: `internal/stream/socket`.

Most Linux systems default to cubic, which takes every lost packet for congestion. Phones lose packets for other reasons.
The simulated link has no packets, so the comparison ran on kernel links ([link-model.md](link-model.md)).

## Method

One relay, one match at 2.5 Mbit/s, 50 s, and the links of `scenarios/kernel_links.yaml` as TBF queues at MTU 1500. Each
cell has 25 viewers without loss, or 20 (distant: 10) with loss in both directions. The three variants ran at the same time
with the same viewers, for seeds 1 / 2 / 3. `TUVALO_CONGESTION_CONTROL` selected the fixed ones. All nine runs were valid,
and none presented a broken, reordered or stale frame.

## Base efficiency of weak viewers

| Link | Loss | cubic | bbr | bbr, then cubic if lossless |
|---|---|---|---|---|
| `above_base` | 0 | 1.00 / 1.00 / 1.00 | 1.00 / 1.00 / 1.00 | 1.00 / 1.00 / 1.00 |
| `below_base` | 0 | 0.89 / 0.90 / 0.86 | 0.84 / 0.86 / 0.82 | 0.89 / 0.91 / 0.87 |
| `varying` | 0 | 0.86 / 0.89 / 0.87 | 0.83 / 0.87 / 0.85 | 0.86 / 0.89 / 0.87 |
| `outages` | 0 | 0.87 / 0.86 / 0.85 | 0.85 / 0.84 / 0.83 | 0.84 / 0.84 / 0.83 |
| `above_base` | 1% | 0.62 / 0.71 / 0.63 | 1.00 / 1.00 / 0.99 | 0.99 / 1.00 / 0.98 |
| `below_base` | 1% | 0.66 / 0.73 / 0.73 | 0.75 / 0.80 / 0.80 | 0.76 / 0.79 / 0.79 |
| `varying` | 1% | 0.51 / 0.50 / 0.54 | 0.72 / 0.74 / 0.75 | 0.74 / 0.74 / 0.74 |
| `outages` | 1% | 0.59 / 0.61 / 0.56 | 0.77 / 0.78 / 0.78 | 0.77 / 0.75 / 0.77 |
| `above_base` | 3% | 0.24 / 0.25 / 0.24 | 0.93 / 0.89 / 0.95 | 0.94 / 0.93 / 0.93 |
| `below_base` | 3% | 0.26 / 0.27 / 0.26 | 0.70 / 0.73 / 0.71 | 0.70 / 0.73 / 0.70 |
| `varying` | 3% | 0.19 / 0.13 / 0.14 | 0.59 / 0.55 / 0.54 | 0.60 / 0.56 / 0.55 |
| `outages` | 3% | 0.22 / 0.23 / 0.24 | 0.70 / 0.70 / 0.72 | 0.71 / 0.70 / 0.69 |

## Fast viewers at 5 to 12 Mbit/s and an RTT of 150 to 350 ms

| Figure | Loss | cubic | bbr | bbr, then cubic if lossless |
|---|---|---|---|---|
| p99 frame age, ms | 0 | 106 / 104 / 106 | 440 / 384 / 435 | 424 / 399 / 394 |
| Frames missed | 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| Frames missed | 1% | 8,226 / 8,658 / 9,010 | 3 / 189 / 45 | 129 / 52 / 44 |

## Options

| Option | Outcome |
|---|---|
| cubic | Best without loss. At 3% loss weak viewers get about a third of what bbr delivers |
| bbr | Loses 4 to 5 points on a lossless link below the base layer, where it also caused 15 reconnections against none. The likely cause is that bbr keeps waiting bytes in the relay's kernel, where they expire, and not in the bottleneck's queue |
| cubic, then bbr after 3 lost segments | The first guess at having both. Weak viewers got the better of the two (seed 1: 0.89 lossless, 0.70 at 3% on `below_base`). But distant fast viewers at 1% loss missed 1,468 frames in a run in which bbr missed none |
| bbr, then cubic if lossless | Chosen for an RTT above 10 ms. A viewer that gets a reduced stream moves to cubic after 500 segments without loss, and back for good after 3 losses. Fast viewers never move. It gains 5 points on `below_base` and 2 to 3 on `varying`, and used 4 to 6% more relay CPU than bbr in these runs |

Two costs remain. Distant fast viewers on lossless paths have four times cubic's p99 frame age. With 1% loss they still miss
some frames, and `fast_frame_loss` counts that. Linux lets an unprivileged process select only the algorithms in
`net.ipv4.tcp_allowed_congestion_control`, so a relay gets both only if both are listed there.

## Short paths start on cubic

[wan-capacity.md](wan-capacity.md) has the rule that replaced this one.

A viewer whose minimum RTT is at most 10 ms when the relay accepts it starts on cubic, and moves to bbr for good after 3 losses.
Every other viewer starts on bbr. The reason is CPU: bbr's pacing timers were about 8% of a profile with a mixed audience, and
changing to cubic later recovered none of it ("Pacing" in [event-loops.md](event-loops.md)). Starting every viewer on cubic cost
distant fast viewers 54 frames at 1% loss, where bbr lost none.

Simulated links run over loopback and so start on cubic. The capacity figures therefore omit the pacing cost of distant viewers.
