# Placing viewers

Status: current. Package: `internal/cluster/topology`.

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

## Filling the survivors evenly

After a relay's failure in `main_job` at 5,100 viewers, the survivors peaked at 1,600 to 1,972 viewers, and the fullest
one set the capacity. There were two causes. The slack of 0.05 is 50 viewers per core, whatever the load. And a ticket's
second relay was drawn at random from a window of only two ranks for every match below 80 viewers.

The placer now remembers where it sent the standbys of each relay's viewers, and fills the other relays in rank order up to
the mean utilization after that relay's failure. It uses its own tickets and not the relays' counts of standbys: a standby
opens up to 9 s after its ticket, and a correction that is repeated for 9 s would overshoot. That was reasoned, not tried.

Busiest survivor over the mean in `TestSurvivorsFillEvenly`, at 200 / 800 / 2,800 viewers per relay of 4,000, and
`TestPlacementAtScale`:

| Variant | 4 relays | 8 relays | Peak: ingress, busiest relay | Subscriptions created by a crash (limit 100) | Most of its viewers on one relay (limit 10%) |
|---|---|---|---|---|---|
| Slack of 20 viewers; standbys by the present utilization | 1.04 / 1.02 / 1.02 | 1.14 / 1.18 / 1.02 | 2.55%, 1.04 | 202 | 8.0% |
| Slack of 2 viewers per relay of the cluster; standbys get all of it | 1.05 / 1.02 / 1.01 | 1.09 / 1.06 / 1.02 | 1.73%, 1.11 | 59 | 14.8% |
| **The same; standbys get half** | 1.04 / 1.02 / 1.01 | 1.08 / 1.06 / 1.02 | 1.73%, 1.11 | 90 | 8.8% |
| The same; standbys get 3% and no slack | 1.05 / 1.03 / 1.01 | 1.08 / 1.06 / 1.03 | 1.73%, 1.11 | 99 | 4.8% |
| Slack of 1 viewer per relay | 1.04 / 1.02 / 1.00 | 1.08 / 1.03 / 1.02 | 1.96%, 1.08 | 107 | 8.0% |

The first row was a wrong guess in two ways. A fixed slack of 20 viewers spread a match of 1,000 viewers over 41 relays of
an idle cluster, instead of 5. And a relay that was briefly below the mean got all standbys, and then its share of new viewers
too. From the second row on, a relay counts as at least the mean. Eight lightly loaded relays remain above 1.05.

## One placer per relay

Once [relays issue tickets](joins-on-relays.md), there are 120 or 1,200 placers. Their loads are one to two seconds old, and they lack the viewers of each match on
each relay. Counting a ticket as one viewer of every placer no longer suffices: at 8,000 joins per second, all 1,200 placers issue their first ticket
for a match before any report shows it, and each sees what looks like a lone viewer. A relay may exceed the mean by 375 viewers, so every match
must use more than three relays from its first viewer on. No feedback can avoid that.

A ticket now stands for one viewer of every placer, and is drawn from the first ranks that have room for them all. The placer remembers that
room as claimed for 2.5 to 5 s. At most 32 of those viewers count against the relay for other matches, because 1,200 would close it at random.

| Simulation | Busiest relay over the mean | The same after 40,000 joins in 5 s | Ingress | Parent changes per failure (limit 100) |
|---|---|---|---|---|
| The peak | 1.08 | 1.07 | 1.4% | 14 |
| Ten times the peak, three placers | 1.11 | | 1.8% | 13 |
| Ten times, slack 0.05 | 1.06 | 1.11 | 5.4% | 117 |
| Ten times, slack 0.06 | 1.07 | 1.12 | 5.0% | 122 |
| Ten times, slack 0.065 | 1.07 | 1.13 | 4.8% | 93 to 106 |
| **Ten times, slack 0.07** | 1.08 | 1.14 | 4.6% | 111 to 119 |

The last column misses its limit at ten times the peak, and was not fixed. Nearly every match there has a few children below its first root, and the balance allows no fewer.
The rows also differ in their backups, and the column varies as much with those as with the slack.

The backups took longer than the first candidate. The figures are the worst of five failures of the busiest relay at the peak.

| Standby | Most of the failed relay's viewers on one relay (limit 10%) | Viewers left with no candidate |
|---|---|---|
| The first rank with room, as before | 26% | 374. All placers chose the same relay, and none saw the others' standbys |
| Drawn in proportion to room | 7 to 19% over four seeds | Up to 535. The later candidates were equal for a whole match, and failed in turn |
| Later candidates from more ranks | 6 to 8% over six seeds, and up to 27% after other small changes | Up to 11 |
| The last candidate from all relays. Rejected | | At ten times the peak, a failure created 193 subscriptions |
| **The match's size includes the placer's claims** | 8.0 to 10.7% over eight seeds, one above the limit | 0 |

The wrong guess behind the third row was that medium matches caused the worst cases. It was the headline's first viewers, whose snapshot still showed
no audience. The placer with three coordinators also exceeded the limit in one of six seeds, with 13%.

The first version drew at random in clusters of any size. With ten relays, a simulation of `undersized_links` then had 209 subscriptions instead of 147, and the scenario
fell from 27.6 to 20.5 frames per second. Now only the share of tickets beyond 32 placers is spread at random, and the slack holds at least two tickets.
That gives 153 subscriptions, and 26.9 to 27.6 frames per second in five runs. One of them lost 2% more frames than the scenario allows. The price is a
busiest relay at 1.23 times the mean of 80 viewers, instead of 1.16. In `main_job` with 1,050 viewers, the survivors peaked at 344, 349 and 369.

## Joins in one connection

Since [a relay keeps the viewers that ask it](join-in-one-connection.md), `main_job` had 1,154, 966, 1,073 and 801 viewers on its relays, and 1,406, 1,378 and 1,206 on the survivors.

**Most of that was no imbalance.** The last relay was pinned to the core that takes all of the test machine's disk interrupts, and its cost per viewer was 25 to 30% higher. In a trial with
4,000 viewers, the survivors had 1,462, 1,356 and 1,205 viewers, and had used 21.0, 21.2 and 21.3 s of CPU time. Evening out the counts would have overloaded that relay.

The rest had three causes, which the simulations had missed because their viewers all asked for tickets over HTTP:

- A placer counted the standby of a kept viewer once for every placer, although only it issues such tickets. It now treats its tickets as a sample of the relay's viewers.
- It added kept viewers only to its own relay, so the others seemed to have more room than they did.
- A relay's reported cost per viewer varies by about 6% from second to second.

The model of `TestLoadIsEvenBeforeAndAfterTheLossOfAnyRelay` has that noise, four relays and 4,000 viewers in 18 s. Each figure is the highest true utilization over the even one, as
the median and the worst of 20 seeds. After the loss, it is that of the worst relay to lose. Each row adds to the one above.

| Variant | Before the loss | After it | Subscriptions, of 20 and of 500 matches | Joins that stay |
|---|---|---|---|---|
| As it was | 1.049, 1.079 | 1.076, 1.124 | 50, 484 | 60% |
| Standbys as a sample | 1.050, 1.082 | 1.051, 1.081 | 50, 483 | 60% |
| The cost is averaged | 1.056, 1.084 | 1.052, 1.088 | 48, 469 | 61% |
| **Kept viewers count for all relays** | 1.033, 1.069 | 1.035, 1.052 | 53, 477 | 68% |
| Rejected: a load bound of 1.0 instead of 1.03 | 1.035, 1.067 | 1.038, 1.067 | 68, 509 | 75% |
| Rejected: that bound only for kept viewers | 1.039, 1.074 | 1.036, 1.079 | 52, 476 | 65% |

The average gains nothing by itself, but with the bound of the last row and without it, the figures were 1.046 and 1.056. A tighter bound was the first guess, and only follows the noise more closely.
With one relay 25% more costly, the result is 1.044 before and after the loss, against 1.052 and 1.075. Other cases remain less even: 1.09 if all viewers join in 5 s, 1.07 with 8 such relays, and 1.10 with 16,
whose slack is larger. At the peak, the ingress stays at 1.4% of the egress.

A crowd of 40,000 that joins 120 relays before any report put 1.9 times the mean on the match's first ranks, which kept their own viewers besides those of the others. A kept viewer
of a narrow match now makes the claims that the other placers make, which gives 1.23.
