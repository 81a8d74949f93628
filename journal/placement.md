# Placing viewers

## Problem

Every relay that has one viewer of a match pulls the whole match. Random placement balances well but multiplies ingress.
Packing saves ingress but overloads relays, more so because load reports are a second old and three coordinators place
viewers without talking to each other. The backup candidates have the same conflict at a crash.

## Options

`TestPlacementAtScale` in `internal/simulation`: 120 relays, 2,000 matches, 300,000 viewers joining over 50 s, then the
busiest relay killed five times without any report in between. Each row changes one thing from the first version, which
filled relays in rendezvous order up to 80 viewers of a match per core, and up to 1.1 times the mean utilization (1.15
for a match that the relay already served) plus 0.05.

| Variant | Subscriptions | Ingress / egress | Busiest relay / mean | Subscriptions created by a crash | Most of its viewers on one relay | Viewers left with no candidate |
|---|---|---|---|---|---|---|
| First version | 3,637 | 1.46% | 1.23 | 46 | 7.5% | 0 |
| Random first candidate | 92,030 | 36.8% | 1.04 | 213 | 1.9% | 0 |
| Load bound 1.5 | 2,991 | 1.20% | 1.44 | 55 | 6.5% | 0 |
| Load bound 1.05 for all matches | 4,376 | 1.75% | 1.13 | 31 | 7.0% | 0 |
| **Load bound 1.0, and 1.05 for a served match** | 4,135 | 1.65% | 1.13 | 28 | 7.2% | 0 |
| 250 viewers of a match per core | 3,670 | 1.47% | 1.23 | 47 | 10.9% | 32 |
| Reports only, own tickets not counted | 4,014 | 1.61% | 1.60 (full) | 46 | 5.3% | 0 |
| Backups from all relays | 3,637 | 1.46% | 1.23 | 1,400 | 1.5% | 0 |
| Backups in rank order | 3,637 | 1.46% | 1.23 | 8 | 29% | 1,554 |

Without counting own tickets, 40,000 joins between two reports filled five relays and the other 20,000 viewers were
refused. With it the busiest relay is at 1.02 times the mean.

## Wrong guesses

The first load bound was loose to protect packing. Ingress has a budget of 5% and was at 1.5%, while every point of
imbalance is capacity to provision, so the tighter bound is the better trade.

A test first expected viewers in proportion to cores. Rendezvous scores are not weighted, and the bound only caps
relays, so a relay with four times the cores got 2.4 times the viewers. Weighted scores would have to be identical in
every relay's view to keep trees free of loops, so they were not tried. The test now checks the cap.

## Choice

The bold row.
