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
they receive did. `starved_cluster` starves every relay for 6 s and then allows about three times its normal ingress. The
figure is fast viewers' frame rate from 14 to 28 s after that, with `--max-viewers 410`, one run each:

| Change | Frames per second |
|---|---|
| None | 1.3 |
| Ticket requests back off, and placement adds no match to a full relay (invalid: the machine was busy) | 3.0 |
| Also, a relay with most of its matches starved starts one new match per second. Chosen | 21.7 |
| The same from a quarter of its matches on, and one match in 5 s (invalid likewise) | 23.6 |

The limit is a rate and not a refusal, because origins that fail can starve most matches of every relay while the others are healthy.

## What remains

The cluster does not return to 30 frames per second within the run. Parents still change several times a second on each relay.
Not tried: letting a starved relay drop matches that only paused viewers hold, and limiting its fallback to the origins,
which adds a second copy to a link that is already full. These changes have not run on many machines.
