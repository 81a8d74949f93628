# Measuring a cluster with a long history

Model-written. [`tuvalo-bench history`](../scenarios/README.md#history) has the method. All runs had three coordinators, three archive nodes that each hold every match, two origins, a relay and the clients on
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

With 100,000 matches, `d200aa65` met every limit of the phases other than `expiry`, which did not run. [The manual](../docs/archive.md#sizing-for-a-long-history) has those figures.
With 10,000, `8d31591` needed 26 s to be healthy after a cold start, and `d200aa65` 6 s with ten times as many. `8d31591` was not measured with 100,000.

| Operation | Matches | Result |
|---|---|---|
| Refilling an empty disk, with 8 concurrent copies | 100,000 | A third was done after 67 s, which is 500 per second |
| The same with 32, in `f7ca5247` | 100,000 | 103 s, which is 970 per second |
| Decommissioning | 10,000 | 30 s |
| Backup | 10,000, 100,000 | 1.1 s, 12.6 s |
| Restore after the loss of all coordinators | 10,000, 100,000 | 21 s, and unfinished after 170 s |

A restore is no faster than before. All three coordinators rebuild the same records from the archive nodes beside it, and each record is written by itself.
