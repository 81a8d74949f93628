# A cluster that stays overloaded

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

A relay with fewer than eight matches never counts as congested, because one failed parent would look the same. Its connections
still compete. [coordinator-overload.md](coordinator-overload.md) covers step 5 of the loop.
