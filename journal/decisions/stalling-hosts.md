# Hosts that withhold CPU time

Status: partly superseded, by [HG162](../bugs/hg162-placement-overloads-steady-hosts.md). Package: `internal/node/stall`.

## Problem

Both failed runs of [the peak](peak.md) failed where a host lost CPU time. The fault `steal_cpu` reproduces that with SIGSTOP.
The first guess was that `slow_hosts` would fail badly. It missed 21 frames, of one viewer: the rules for silence and lag already move most work
off a node that stalls for 300 ms. But shorter stalls moved nothing, no status showed them, and the node kept getting new work.

**The 21 frames.** A stalling relay was a match's only root. After a stall it read the standby origin's Pong before the active origin's frames, and
reported that frames had stopped. The encoder changed origin, twice in 5 s. A viewer failed over at the second change, to a relay that had to start the match.
That relay probably heard the new origin first, which lacks the frames from before the change. A root now subtracts the lateness of its own timer from the time
without frames. In that run, the slow root had caused 11 changes of origin.

**A new root just after a change of origin.** The simulation confirmed that guess: with a relay's pause up to 400 ms before the change, a viewer lost frames in 13 of 440 seeds.
A root now holds a young first frame for up to 400 ms while the other origin may still send older ones, and 1,040 seeds lost none. The alternative was to resend 2 s of
video at every move, which [slow uplinks](encoder-uplinks.md) cannot afford. If the former origin is dead, its frames stay lost to such a root.

## What is a stalling host

| Signal | Outcome |
|---|---|
| The kernel's stolen time | Exact for a hypervisor, but blind to a suspended machine and to SIGSTOP |
| Late timers | They see all stalls over 20 ms, but also the node's own overload, and other processes of the same machine |
| The larger of the two, with late timers limited to the time for which the cores were idle | Chosen |

Competition within a machine follows from the load, and admission already measures it. The price of leaving it out is that SIGSTOP on a saturated machine goes unnoticed.
That happened to the origin and the archive node in both runs of `slow_hosts` on 20 cores. At first the idle time also limited the share that decides on a handover.
On a machine that was three quarters busy, an origin that lost 53% then kept most of its matches, so only the verdict has that limit now.

The verdict needs a fifth of 5 s without the two worst samples, so that a pause is none. With 55 to 80% stolen it came after 2 to 4 s.
The node states it itself, in its membership entry, because relays need it for their trees. The thresholds of 20 and 35% come from the peak's
machines, and were not searched: those with visible harm had lost 20 to 66%.

## What moves

| Role | Chosen | Rejected, and why |
|---|---|---|
| Origin | It asks an eighth of its encoders at a time, and a standby says when it has no room | Reporting `saving_slow`, which needs no change of the clients. All encoders would move at once, and take the room that is reserved for a crash |
| Relay | It leaves the trees if most relays of its site are healthy | Leaving them always. In a site whose relays share a host, all would become roots |
| Archive node | A match with two stalling voters replaces one, one match per node at a time | Moving every match. With one stalling voter the quorum is as fast as before, and a copy is load |
| Coordinator | It transfers etcd's leadership | |

A standby is busy at a utilization of 1, or when all its links to the archive lag by 150 ms. The second sees a full network, which the costs of admission miss.

## Results

`slow_hosts` passed on 32 shared cores, with a worst freeze of 680 ms and a p99 save latency of 242 ms. On 20 cores it met its expectations twice, but the load generator
fell behind, as in the run with the 21 frames. Unlike that run, these three include the relay's [requests to its viewers](../../docs/overload.md).

The following runs have simulated links, and 8 to 10 shared cores. Each is one run, and none missed a frame or failed to save one.

| Faults | Figure | Before | After |
|---|---|---|---|
| 66 matches. A relay, an origin, two archive nodes and a coordinator lose 60 to 80% in stalls of 300 to 500 ms, and another origin is killed | p99 frame age, of running and of new matches | 205, 338 ms | 110, 97 ms |
| | p99 save latency | 381, 589 ms | 264, 287 ms |
| | The last match leaves the stalling origin after | 15 s | 8 s |
| | Worst freeze | 445 ms | 640 ms |
| 160 matches. One origin is killed, and a survivor then loses 80% | The survivor is empty after | | 9 s |
| | Worst freeze | | 365 ms |
| 1,900 viewers. Twice, a relay and an origin lose 30 to 80% together, in stalls of up to 500 ms | Worst freeze | | 558 ms |

The 9 s include 5 s for which the encoders waited to ask for a third origin again. Their first request came before the coordinators knew of the kill.
Two stalling archive nodes of five handed over 11 matches in 17 s.

In the simulation, which has no cost of CPU and no coordinator, 401 seeds each with a stalling origin and a stalling relay lost no frame, at 30 to 80% and up to 500 ms.

## What remains

- An origin that dies hands its matches to their standbys, stalling or not. They move on from there.
- No run on machines with a real hypervisor's stolen time is recorded here.
