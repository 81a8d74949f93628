# Ten times the matches and relays

Status: current. Package: `internal/coordinator`.

## Problem

With 20,000 live matches and 1,200 relays, heartbeats timed out and snapshots arrived 16 s late. `tuvalo-bench breadth` [repeats that](../../scenarios/README.md#breadth).
Three coordinators, three archive nodes and the simulation shared 18 cores of a machine that other work kept busy. The figures are from one run of `88be0893` and two of the result.

| | `88be0893` | Now |
|---|---|---|
| All relays start at once: until each has a snapshot, and heartbeats that time out | 15.3 s, 402 | 6.6 / 6.6 s, 0 |
| Steady: longest time from a grant to a relay's snapshot | 2.35 s | 1.34 / 1.22 s |
| Steady: cores of the busiest coordinator, and p99 of a heartbeat | 3.3, 126 ms | 2.2 / 2.2, 9 / 10 ms |
| 2,000 matches end and start in 5 s: longest update delay | 27 s | 1.93 / 1.70 s |
| The same: p99 of a start, and heartbeats that time out | 9.0 s, 5,040 | 0.17 / 0.19 s, 0 |
| A coordinator is killed: longest update delay | 2.84 s | 1.30 / 1.21 s |
| It returns: longest update delay | 2.09 s | 1.25 / 1.31 s |

On 12 cores, which it saturates, the result still misses: 3.7 s in the round, and 57 timeouts at the restart. With real origins and Go encoders at one frame per second on 12 cores,
2,000 matches ended and 2,000 started within 5 s without a failure. The p99 was 0.28 s for a start and 0.45 s for an end.

## Causes

The changes were not measured one at a time on the cluster. Each figure is from the counters, or from a coordinator's profile on 10 to 18 cores.

| Cause | Change | Its own effect |
|---|---|---|
| **A late heartbeat caused more load.** Two sweeps asked the archive nodes about every match of an origin whose report was 1.5 s old | They leave such a match to the coordinators that hear its origins, as the abandon timeout already did | Decoding those answers and the audit's took 0.43 cores, and the audit's alone takes 0.2 |
| **So did a change of many viewer counts,** as when late reports expired. Each update then had every match | An update has the 500 largest changes | Updates in the round: 14,500 MiB before, and 850 MiB after, with the first row's effect |
| **etcd was compacted up to its latest revision,** while a burst had left a watch behind. That coordinator reloaded everything, and refused grants meanwhile | A compaction spares the last 2 s, unless the database is half full | It stopped one of three fills before, and none of four after |
| Heartbeats repeated every match in JSON | They refer to the entries of the last confirmed one, and pack the counters | A seventh of the bytes |
| A change of coordinator needed a whole snapshot | The relay sends a digest of each match | 2,070 MiB more than in a steady phase before, and 80 MiB after |
| Whole snapshots took the CPU from heartbeats | They are limited to 256 MiB/s, and qualities have four decimals | 4 MiB each |
| The time to build a snapshot was added to the interval | A ticker | About 0.3 s of delay |
| The cache was sorted under its lock after each write | It merges the changed IDs | 0.18 cores in the round before, and 0.10 after |
| Each table summed the quality of all matches, and `live.json` was written each second | Both intervals grow with the matches | 0.14 and 0.12 cores before, and under 0.04 each after |
| The route of a delayed match was signed for each snapshot | It is cached | Not measured |
| Each relay that was forgotten made every node fetch all nodes | They are forgotten together, at most once in five minutes | Not measured |

Neither format needs a new cluster version. A coordinator permits a difference by repeating the heartbeat's sequence, and the digests follow the JSON of a request, where an earlier one ignores them.
The benchmark of each commit passed with the coordinators of the other.

## Options and wrong guesses

- The heartbeats' JSON was taken for the main cost. It was a tenth of the profile, and the cluster still collapsed once it was gone.
- Plain differences of heartbeats would save little, because each counter of a relay changes every second. Sending the counters less often would have aged the last timestamp, on which a new epoch can depend.
- etcd's revision could replace the digests, but it repeats after a restore. Digests need no assumption about the coordinator's history.
- Relays that pass snapshots on would save only the first one of each relay, and were not built.
- The quality is most of what differs between two coordinators' snapshots. So a relay keeps the one that it has, and every watched match gets its turn whether or not it has changed.

## What remains

A coordinator needs over two cores at this size, so give it eight. Garbage collection, the audit of live matches and the archive nodes' sweeps are the largest parts. After all relays have started at once, the
viewer counts in their lists take 40 s to catch up. Real relays' views of 1,300 nodes, 180 archive nodes and `/v1/status` were not measured.
