# A cluster that stays overloaded

Status: partly superseded by [one overload controller](overload-controller.md). Package: `internal/stream/overload`.

## Problem

With 300,000 viewers, every relay's network filled at about the same time. The right result is fewer frames for all.
Instead, fast viewers fell to 0.6 frames per second and stayed there. The logs and counters showed a loop:

1. Links between relays slow down, so relays report their matches as starved.
2. Viewers try their other candidates: 5.5 million attempts by 200,000 fast viewers.
3. Each attempt makes a relay pull one more match. One relay logged 50 newly starved matches a second.
4. Those pulls fill the links, and fall back to the origins, whose packet rate doubled.
5. Viewers whose candidates have all failed ask for tickets. 1.7 million requests timed out, and the coordinators lost their quorum.

Rehearsals with 14 relays and 200 matches did not show it, because each relay held a large share of the matches anyway.

## Reproduction

Limiting what 20 relays can send did not reproduce it: at two limits, viewers got 24 and 8 frames per second. Limiting what
they receive did. `starved_cluster` starves every relay for 6 s and then allows 7 Mbit/s. That was believed to be three times its normal
ingress, but a relay pulls 3.5 Mbit/s of video, and about half as much again in headers, pings and acknowledgements. The
figure is fast viewers' frame rate from 14 to 28 s after that, with `--max-viewers 410`, one run each:

| Change | Frames per second |
|---|---|
| None | 1.3 |
| Ticket requests back off, and placement adds no match to a full relay (invalid: the machine was busy) | 3.0 |
| Also, a relay with most of its matches starved starts one new match per second | 21.7 |
| The same from a quarter of its matches on, and one match in 5 s (invalid likewise) | 23.6 |

The limit is a rate and not a refusal, because origins that fail can starve most matches of every relay while the others are healthy.

## Fewer new matches

Half of that scenario (10 relays, 100 matches) showed the effect of each further step. One run each:

| Change | Matches per relay before, after | Time until no match is starved |
|---|---|---|
| The limit starts at a third, holds down to an eighth, ends gradually, and covers child relays | 16, 21 | About 10 s |
| Also, starved matches without playing viewers are closed | 16, 18 | About 4 s |

The real machines limited packets in both directions together. To imitate that, all packets of each of 10 relays passed one IFB
device with a token bucket whose `mpu` made every packet cost the same, at about 80% of what 5,000 viewers needed. Few matches
were starved then, so the limit never began. Yet viewers saw silence and tried other relays, and 14 matches per relay became 29.
Counting extra round-trip time as congestion kept it at 16, and raised fast viewers from 20.9 to 27.2 frames per second. Both runs were
invalid, because the load generator lacked CPU.

The fan-out's own saturation estimate was not used for this, because viewers can forge it.

## Sharing a link that is too small

In `undersized_links`, the link stays at about 85% of the demand. The mean frame rate hid the real fault: some matches got every frame and others
none for the whole run. Counting the reasons for 10 dials per second and relay found two more loops:

- A parent resets a connection whose kernel holds an expired frame. The new connection starts with a backfill of nearly expired frames, and is reset again.
- Starved roots told the standby origin so. Encoders then changed origin, and resent 2 s through the same full links.

One run each. A dash means that the figure was not recorded:

| Change | Frames per second | Base efficiency | Longest freeze |
|---|---|---|---|
| None | 23.8, 24.1 | - | 30 s |
| No change of parent while congested. Removed | 24.0 | - | 29 s |
| Pause a starved parent while the origins deliver. Removed: the duplicates came from the two origins | 21.8 | - | 28 s |
| A root whose every path has a queue does not report `starved`. Kept, and part of all rows below | 26.0 | 0.86 | 30 s |
| 2 s of grace before a child's reset. Removed: resets fell from 1,525 to 87, but then most matches lagged | 23.0 | 0.79 | 29 s |
| Pull the smallest matches without T1 | 16.6 | 0.97 | 20 s |
| Also refuse moves meanwhile, close such matches without viewers, and leave the origins | 27.9 | 1.00 | 19 s |
| Also remove T1 more slowly, and restore it as soon as nothing lags. Chosen | 29.0 | 1.00 | 12 s |

Removing T1 alone only made room for more matches, until all had the base layer and the link was full again. The freezes include the
6 s of starvation.

## What remains

A relay with fewer than eight matches never gives up T1, because one failed parent would look the same. Its connections
still compete. [coordinator-overload.md](coordinator-overload.md) covers step 5 of the loop.

## Against `8af61b8` on one machine

`undersized_links` with seeds 19 / 601 / 602 on an 8-core virtual machine. Each version ran with its own harness.

| Version | Frames per second | Windows with lost frames |
|---|---|---|
| `8af61b8` | 28.5 / 27.0 / 27.6, and 28.6 / 27.6 / 28.0 | 91,000 to 126,000 |
| `cd6b062` | 28.0 / 26.3 / 28.5, and 26.7 / 26.4 | 292,000 to 349,000 |
| `7553fd4` | 24.5 / 26.1 / 26.8 | 346,000 to 454,000 |

The last row was a regression. A log of each relay's matches per second showed three causes.

- **Placement made 135 to 147 subscriptions for about 92 watched matches.** The tight balance moved a small match's later viewers to
  a second relay, which evens out almost nothing. With a slack of six tickets there were 103 to 107.
- **Relays with fewer than eight matches could not count as congested.** In the first second of the starvation their standbys
  answered as healthy, and they went from 6 matches to between 30 and 40. Viewers without a picture then kept adding matches.
  In one invalid run on four cores, that ended at 228 subscriptions and 5.9 frames per second.
- **The share of matches without T1 rose only while a match was held back.** That kept a queue, in which about 25 more matches starved.

Each cell is one run with seeds 1 / 2 / 3, on 4 to 8 cores of a shared machine. An asterisk marks an invalid run.

| Change | Frames per second |
|---|---|
| None | 25.0 (seed 1) |
| `8af61b8`'s earlier limit on matches, and its earlier closing. Not kept | 24.7 (seed 1) |
| A: T1 is removed until the queue is empty | 24.9 / 25.5 / 25.0. The median frame age falls from 190 to 80 ms |
| A, and T1 returns half as fast. Not kept | 24.0 / 27.1 / 24.4* |
| A slack of six tickets for all matches. Not kept, because it unbalances a small cluster | 26.2 / 28.7 / 25.3 |
| That, and A | 26.6 / 28.6* / 27.8 |
| A, and B: only small matches get more slack. C: a relay with few matches is congested if all lag. D: no new match without any T1 | 26.3 / 26.0 / 25.2 |
| **A, B and D. C if most matches lag or have a queue** | 27.1 / 27.7 / 28.3 |

That is the level of `8af61b8` on such machines, and short of the 28.4 that it once measured. One or two relays still reach 35 matches.
They are probably those that the harness throttles last, and that are healthy when the others starve.
B also lowers the simulated peak's ingress from 1.4 to 1.3% of its egress.
