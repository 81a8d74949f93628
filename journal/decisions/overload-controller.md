# One overload controller

Status: current. Package: `internal/stream/overload`.

This replaces the mechanisms of [admission.md](admission.md), [node-utilization.md](node-utilization.md) and [reconnection-storm.md](reconnection-storm.md).
Unless a section says otherwise, each figure is one run on a shared 8-core virtual machine, whose speed varied by about a third.

## Problem

About 23 mechanisms acted on a loaded relay, and their guesses caused most refusals. On `3c65ee8`, `public_shaper` admitted all 24 viewers where 10 fit, cut the bitrate
to 1,250 kbit/s and cost the first six viewers 1,365 frames. `longer_route` refused 20 of 30 viewers on an idle relay. A standby's Pong reserved nothing.

## Structure

All reservations are in one ledger, with one account for viewers, one for child relays, one for replays, and one for the standbys of each other relay. Every decision
compares a sum of accounts with the capacities. The catch-up pacer, both storm detectors, the refusal budget, the replays' two pacers and cost meter, the downlink's rate limiter and
the burst limit are gone.

The plan was to have no failover limit either. One came back, at half of the headroom for all measured resources:

| With the limit of 1 for everybody | With 1.1 for viewers that fail over |
|---|---|
| The CPU estimate's noise of 5% revoked about 150 standbys per second on a relay at 0.62, and their redials took a tenth of the core | A promise is given up to 1 and revoked beyond 1.1 |
| In `loaded_failover`, 530 viewers without a standby were refused while survivors had a p99 of 231 ms, and missed 136,184 frames | They get the same room as those with a promise |

The recovery latch came back too, as the duration of the overloaded state. When that state ended with the queue, a viewer joined `saturated_relay_joins` a second after the fault, behind sockets that
were still retransmitting, and missed 58 frames.

## CPU

The model has one measured number: the time spent, over the relative cost of the work done. It can exceed 1 only if viewers get fewer than 8 writes per second while the cores are
full, so a steady relay cannot refuse at a p99 below 100 ms. On one core with a mixed audience on kernel links, it read 0.21, 0.43, 0.65 and 0.82 at 164, 400, 636 and 809 viewers, and was full at about 900.
On loopback it overstates light load: 0.49 at 857 of about 2,900, with a write's relative cost at 10 µs. That cost is now 20 µs.

- **An idle relay refused replays.** Its housekeeping was divided by almost no work. A measurement now counts only as far as the work explains it.
- **Admitting in each fast second** was known from the earlier model, and left out at first. The queueing model of the tests then shed viewers, so the learned limit is back, but
  it can raise the estimate by at most the headroom.
- **Resets are work.** After a shedding, 3,800 connections per second were accepted and reset ahead of the loop, the cost factor rose, and 3,150 viewers became 1,456. The accept loop now
  pauses like a handshake. That was not measured alone.
- **Shedding down to a utilization of 1** trusted the estimate when it was worst. In `surplus_failover` it read 1.56 during the burst of resumes, on a core that later carried 2,917. The relay shed
  from 2,682 to 1,341, and 309 of its own viewers reconnected. It now sheds a sixth at a time.
- **Waiting viewers** are charged the cost of a mixed audience on the internet. `overfull_lobby` admits 1,192 before the start, and over 2,200 once it has measured the video. A calibration at startup
  was not built: it would measure the machine and not the viewers' networks, which change the cost by a factor of two.
- **A quota of half a core** (cgroup v1, 2,400 viewers offered): 1,404 admitted, none missed a frame, p99 278 ms. `3c65ee8` admitted 1,765 at 248 ms a minute later, so on loopback its rounding
  did no harm either. It had counted the throttled time through the loops' wall time.

### The pause before a handshake

| Pause | Outcome |
|---|---|
| The square of the delay, 8 ms at 150 ms | It began at 53 ms and held a core to 250 handshakes per second. The first 3,000 viewers of `cpu_at_125` had a p99 first frame of 2.9 s |
| The cube. Chosen | 0.7 to 1.0 s, and 1.8 s on one slow machine |

A reset tells a viewer nothing. While the relay reported only its utilization, the surplus of `cpu_at_125` waited up to 18 s for an answer. It was 2.2 and 4.5 s once a backlog of handshakes counted as full, and 2.3 to 3.3 s
with 2 s after each reset too. On 32 cores it was 1.8 s, and 3.2 s in `cpu_at_200`. The rest is the wait in the queue, a load report and the next ticket.

## Uplink

| Signal | Shaper | Policer | Viewers' own links slow together |
|---|---|---|---|
| Probes to public listeners | Seen, and before the link is full | Not seen: a 60-byte packet finds tokens | Not fooled |
| Most viewers' connections are behind | Seen | Seen | Fooled: in `own_links`, every verdict is `Delayed` for seconds |
| Most are behind with loss and no longer round trip | Not seen | Seen | Not fooled: at most 12 of 59 verdicts, on queues of 30 ms |

So neither source suffices. A shaper needs the first two rows together, and a policer the third. Probes with a payload were not built: they would reach the peer's application,
and a token bucket is full again between two frames. The verdict is one reading of TCP_INFO, which replaces the timing of single writes.

Wrong guesses, in order:

- **Reading the socket before a run's write** counted that write as sent, and overstated 400 Mbit/s by up to 15%.
- **Counting all written bytes as sent between two readings** made a policer of 30 Mbit/s read 5 to 67. With the last known unsent bytes subtracted, it read 25 to 33.
- **Trusting brief queues.** Single measurements of a 30 Mbit/s shaper were 14 and 86. They now move a known estimate by at most 5%; with 10%, one run in four still admitted a viewer too many.
- **Admitting while the utilization is below 1** let an eleventh viewer onto that shaper, and it was shed 21 s later. A viewer must now fit.
- **Letting a limit expire while its link was little used.** After 27 s the estimate was over three times the limit, tickets refilled the relay, and a joiner missed 54 frames. Any delayed probe now renews it.

A policer that appears under load need cost no frame: that is `public_policer`. **One that viewers fill gradually does.** With `public_shaper`'s link as a policer, nothing shows until the bucket is
empty, and detection then takes about 2 s. With a bucket of 1 MB the relay admitted 13 or 14 viewers, shed down to 10, and kept the bitrate, but the first six viewers missed 11 and 930 frames. Counting
a third of the verdicts would be faster, but three bad Wi-Fi links among eight viewers would then limit a relay for minutes.

## Downlink

`undersized_links`, in frames per second. `8af61b8` had 28.4 on another machine.

| Version | Runs |
|---|---|
| `3c65ee8` | 27.2, 25.0, 25.8, 24.6, 24.8 |
| A hold of 4 s instead of a learned limit, and the share without T1 as the relay's utilization | 19.6, 19.3 |
| The learned limit, with a utilization of 0.83 while it applies. From here on with evenly spread standbys | 14.3, 14.6, 10.4 |
| Also limit viewers that have no connection | 18.7, 16.2, 13.7 |
| Also stop new matches on lag alone | 18.8, 16.3 |
| Also keep the downlink out of the utilization | 23.0, 20.4 |
| Also admit viewers that have no connection | 21.4, 20.7, 22.3, 20.3 |
| The same with the placement of `3c65ee8` | 26.9, 26.6, 25.5, 26.5 |
| The same with all of a ticket's candidates in rank order | 26.6, 26.3, 27.7, 26.6 |
| The same with only the standby's relay chosen by spare capacity. Chosen | 24.9, 26.2, 23.8, 26.7 |

Matches that could not connect had no queue delay, so they diluted the third that must have one. Two relays went from 20 to 90 matches in four seconds. Lag has no such gap.

The downlink was meant to be in the relay's utilization. But placement then sends viewers to relays that lack their match, which adds pulls. What remains is placement too: before the fault, ten
relays make about 147 pulls for at most 100 matches, and a link holds 11 whole ones. By arithmetic, 28.4 needs fewer than 130.

## Replays

Replay chunks first waited in the handshakes' queue, at the lowest priority. In a rush they timed out there, their clients reconnected, and the backlog kept 252 of 300 live viewers out. They now have their own turns,
which pause from half the delay, and new replays are refused while handshakes wait. Live viewers' p99 frame age in such a rush was 49, 84 and 102 ms, against 122 to 330.

## Promises under a declared rate

With promises up to exactly `--max-egress-mbps`, one run of `tight_failover` closed a standby between its viewer's move and its Resume, for a freeze of 1.2 s. The likely cause is the
4% ripple of measured bitrates, which a unit test reproduces. Revocation now allows for it.

## The first frame of a resume

Without catch-up pacing, a resumed viewer got its whole backlog before the next had a picture. Ending its first run after one frame lowered the worst freeze of 2,000 viewers from 277 to 236 ms, as
the means of six alternating runs.

## Results

| Scenario | Machine, commit | Outcome |
|---|---|---|
| `tight_failover`, seeds 1 to 5 | 8 cores, `05e6414` | Pass, with freezes of 303 to 361 ms |
| `full_uplink`, `still_lobby`, `uplinks_at_125`, `uplinks_at_200`, seeds 1 to 5 | 8 cores, `295e322` | Pass |
| `undersized_links`, four seeds | 8 cores, `295e322` | 26.1, 27.2, 26.6 and 27.5 frames per second. The target of 28.4 is missed |
| `public_shaper`, five seeds; `public_policer`, two | 8 cores, `05e6414` | Pass. Before the pacing floor for near viewers, single viewers lost frames in 7 of 20 runs |
| `own_links` | 8 cores | Nobody was shed or refused in four runs. In the last, a viewer with 2% loss missed 50 frames |
| `surplus_failover`, eight seeds | 8 cores, `2014605` | The survivor's own viewers lost nothing in seven. In one they missed 25,177 frames |
| `crowded_failover`, `loaded_failover` | 32 cores, `2f5f1d9` | Pass as they stand, with freezes of 388 and 308 ms |
| `crowded_failover` with 9,600 viewers | 32 cores, `2f5f1d9` | Survivors shed some of their own viewers. It was not repeated with shedding in steps |
| `resume_8000_settled` | 32 cores, `4aa371b` and `2f5f1d9` | No frame is missed, but the freezes of 695 and 857 ms exceed 400 |
| `cpu_at_125`, `cpu_at_200` | 32 cores, `4aa371b` | The first passes. The second tells its surplus after 3.2 s, and has a freeze of 548 ms |

## Size

The controller did not make the live path smaller. It deleted about as many lines as the promises, the policer, the quota and the replays' descriptors and memory added.

## Removing the timers of overdue probes

A relay asks every socket for its state as soon as a probe is overdue, before the answer arrives. Without that, nine runs of
`full_uplink`, `public_shaper`, `uplinks_at_125` and `uplinks_at_200` passed, so it was removed. Then three of five runs of `still_lobby`
shed viewers at a keyframe, on an uplink that was 85% full. The timers were restored.
