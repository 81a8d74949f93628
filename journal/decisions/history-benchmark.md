# Measuring a cluster with a long history

Status: findings. Package: `internal/testing/bench/history`.

Model-written. [`tuvalo-bench history`](../../scenarios/README.md#history) has the method. All runs had three coordinators, three archive nodes that each hold every match, two origins, a relay and the clients on
four cores of a shared AMD EPYC host. All data was on tmpfs, so no figure includes a disk. Each window lasted 10 s, or 20 s in the last column below.
Every figure is one run, and the versions did not alternate, because filling a million matches takes 3.5 minutes of those cores.

## One million matches

The second column has [the index and the surveys](match-index.md), but decodes every record at a start. The third also stores an index entry with each record, and surveys by one sum first.

| | `8d31591` | Without stored entries | `f7ca5247` | Limit |
|---|---|---|---|---|
| Saving pauses when two archive nodes restart, s | 1.52 | 0.56 | 0.49 | 3 |
| Healthy after an archive node's restart, s | Not measured | 4.0 | 3.4 | 15 |
| Healthy after a coordinator's restart, s | Not measured | 33 | **25** | 15 |
| Healthy after a cold start, s | Not measured | Over 37 | 33 | 60 |
| Idle archive node, cores / heap in MiB | 0.55 / 44 | 0.01 / 8 | 0.02 / 10 | 0.1 / 1,024 |
| Idle coordinator, cores / heap in MiB | 0.85 / 781 | Still loading | **0.14** / 969 | 0.1 / 1,024 |
| Start / end / replay ticket, p99 in ms | 4,316 / 2,294 / 2,245 | Still loading | **55 / 113 / 36** | 17 / 38 / 8 |
| The slowest kind of list page, p99 in ms | 7,048, and errors | Still loading | 156 | 200 |
| Expiry, matches per second | Not measured | 173 | 130 | At least 10 |
| Save p99 before / during expiry, ms | Not measured | 10.2 / 10.6 | 10.1 / **30.8** | 1.5 times |

**The live path's misses are mostly garbage collection.** With `GOGC=off`, the three p99s were 19, 47 and 10 ms, against 15, 26 and 9 on the empty cluster. So the end still missed its limit.
etcd's tree and the index are both made of pointers, and a collection takes the four cores from all nodes. It may also explain the idle CPU and the slow saving during expiry, which was not checked.
An index without pointers would remove its share. A cluster on separate hosts was not measured.

**A restarted coordinator** discards its database, receives a copy of 478 MB, and then etcd and the index each read it. Storing the entries saved only 8 of its 33 s, although it makes the index's own work eight times faster. The rest was not profiled.

The three archive nodes built their inventories in two minutes, at the same time and beside the coordinators' loads. That includes an interruption after 30 s.

## Smaller histories

With 100,000 matches, `d200aa65` met every limit of the phases other than `expiry`, which did not run. Its p99s of start, end and ticket were 14, 33 and 8 ms.
With 10,000, `8d31591` needed 26 s to be healthy after a cold start, and `d200aa65` 6 s with ten times as many. `8d31591` was not measured with 100,000.

| Operation | Matches | Result |
|---|---|---|
| Refilling an empty disk, with 8 concurrent copies | 100,000 | A third was done after 67 s, which is 500 per second |
| The same with 32, in `f7ca5247` | 100,000 | 103 s, which is 970 per second |
| Decommissioning | 10,000 | 30 s |
| Backup | 10,000, 100,000 | 1.1 s, 12.6 s |
| Restore after the loss of all coordinators | 10,000, 100,000 | 21 s, and unfinished after 170 s |

A restore is no faster than before. All three coordinators rebuild the same records from the archive nodes beside it, and each record is written by itself.

## 500,000 matches with a packed index

These runs had six cores of a busy host and a real disk, and windows of 15 s. They used the same data, in the order B, A, C. A million matches did not fit the disk space, so the misses above are not shown to be gone.
B has [the packed index, the concurrent load and no compaction at a start](match-index.md#garbage-collection-and-starts), and ran under a CPU profile. C adds a garbage collection after the load.

| | A: `88be0893` | B | C |
|---|---|---|---|
| Start, p99 in ms (empty cluster) | **17.6** (10.3) | 15.8 (13.9) | 11.9 (10.6) |
| End | 28.3 (28.6) | 35.8 (27.8) | 39.9 (27.6) |
| Replay ticket | **7.9** (3.9) | 5.8 (6.0) | 4.0 (5.1) |
| Idle coordinator, cores / heap in MiB | **0.23** / 358 | 0.07 / 627 | 0.07 / 285 |
| Healthy after a coordinator's restart, s | 8.6 | 8.0 | 6.8 |
| Healthy after a cold start, s | 14.6 | 15.4 | 15.4 |
| The slowest kind of list page, p99 in ms | 107 | 103 | Not run |
| Save p99 before / during expiry, ms | 10.9 / **16.5** | 11.0 / 13.5 | Not run |
| Restore of 30,000 matches, s | 40.2 | Not run | 21.2 |

The end was slower in both runs with the changes, and close to its limit. That was not explained. A p99 rests on the slowest 8 of 750 requests.

**The restore** gains from three changes, which were not run separately on a cluster. Missing records share transactions, which alone takes a rebuild of 3,000 from 0.91, 1.10 and 1.26 s to 0.63, 0.82 and 0.71 s
(`BenchmarkImport`, alternating, on busy cores). A conflict repeats only its own transaction's matches instead of a page of 1,000. And the other coordinators wait while the first makes progress.
Dividing the keys among them was rejected on paper, because the share of a coordinator that hangs would need the same test of progress.

The guess that the single writes were most of a restore was wrong. Decoding the archive nodes' JSON is now 38% of the first coordinator's CPU, and each node parses every record again, because the import increments its version.
`tuvalo restore` also sends one batch at a time. At the measured rate, a million matches would take 12 minutes.

## The restart and the expiry

With a million matches on six cores, `2a6449c9` was healthy 24.9 and 19.7 s after a coordinator's restart, and the save p99 rose during expiry from 10.4 to 21.0 ms and from 9.7 to 16.2 ms.
The runs below used `79beeb57` with 200,000 matches, on six cores of a busy host and a shared disk. Neither miss is fixed.

**The restart grows with the number of records.** It took 4.1 s here, in one run, which extrapolates to 20 s for a million. A coordinator whose peers have a leader always discards its database, because a restored disk looks like a restart.
It then receives a copy (113 MB here), etcd builds its tree of keys, and the coordinator loads its index. A profile of its first 6 s had 4.9 s of CPU:

| Work | CPU, s |
|---|---|
| etcd's ranges, nearly all for the load of the index | 1.3 |
| etcd's tree of keys, most of it in one goroutine | 1.2 |
| Garbage collection | 1.0 |
| Building the index | 0.5 |

No part dominates. Keeping the database would save only the copy, and would give up the protection against restored disks. The remedy is fewer keys in etcd: an object store, or many finished records under one key.

**The cause of the slower saving is not established.** Every coordinator deletes the same matches, in its own random order and at up to 100 per second. So a round of 2,000 gets up to 300 attempts per second, many of which only find
a conflict, and the logs have up to 230 deletions in one second. Each is a write to etcd and a tombstone on three archive nodes, and here all of them share one disk with the saved frames.
The guess was that the bucket's rate of 20 would meet the limit. Six alternating runs, with windows of 10 s for the first pair and 8 s afterwards, did not show that:

| Limit of each coordinator, per second | Expired per second | Save p99 before / during expiry, ms |
|---|---|---|
| 100 | 138, 137, 128 | 15.6 / **89.7**, 9.9 / 11.7, 36.2 / 46.5 |
| 20 | 23, 25, 25 | 12.0 / 13.4, 9.5 / **130.3**, 24.2 / 22.2 |

In every run but the second at 100, the nodes logged that the host withheld 24 to 52% of their CPU time, and that run met the limit. The noise exceeds the effect, so the rate stays at 100. The expiry was not profiled.
A million matches also make each garbage collection five times as long, which these runs do not reproduce. The next step is the same comparison with a million on a quiet host.

## A million matches, and a bucket

[The manual](../../docs/performance.md#a-long-history) has the figures of `2a6449c9`, on six exclusive cores of a busy host with a shared disk, and with windows of 20 s. The section above covers the two misses on local disks.

- A million matches took 11 GB. On seven contended cores the fill took 830 s, and the first start 109 s.
- The second run there omitted `cold-start`, so `idle` began directly after the start, and measured 1.28 cores. The coordinators were probably still loading. That run's empty cluster was also twice as slow as the first's, so its ratios prove little.
- SeaweedFS took 85 matches per second on the contended cores, at which 10,000,000 would take 33 hours. The bucket therefore has 100,000, and each figure is one run.
- A replay ticket waits for the bucket, whereas the empty cluster answers from etcd. The idle coordinator's 0.26 cores and the slower saving during uploads were not profiled. The store shared the cores and the disk with the archive nodes.
