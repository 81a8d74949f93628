# Finished matches cost nothing until they differ

Status: current. Package: `internal/coordinator/matchindex`.

Model-written. The rules are in [the coordinator's README](../../internal/coordinator/README.md#finished-matches).

## Problem

The peak ends 288,000 matches a day. Each coordinator's audit, its comparison with the archive nodes and each node's sweep read all of them in every pass, and every page of etcd counted all later keys under a lock.
With a million matches, `8d31591` never became idle, a start's p99 was 4.3 s and a list page took up to 7 s. [The measurements](history-benchmark.md) compare both versions.

## Where the indexes are

| Option | Result |
|---|---|
| Index keys in etcd, by end time, state and node | Not built. A match needs five further keys, and etcd holds every key in its heap and rebuilds that tree at each start. Digests would need a compare-and-swap on shared keys, and old data a migration |
| A Pebble index in each coordinator | Not built. It would have to notice every rollback and restore of etcd |
| Trees in memory, derived by one read and a watch | Chosen. Old data and backups need no migration, and a rollback only causes another load |

The trees are copied on write. An audit must count and select from one state: with live trees, a match that another coordinator had just moved would count as complete on a node that was compared before the move.

**Loading.** Decoding each record took 28 µs, which made a coordinator's restart last 33 s at a million matches. Each value in etcd now begins with the record's index entry, and the load takes 3.4 µs per match beside etcd's part
(`BenchmarkIndexLoad`, one run). A record without an entry, or with one of another version, is decoded whole and gets its entry at its next write. Every record of an earlier release is written again when it is decided.

**Bounded ranges.** etcd's `RangeStream` does not count the rest of a range, but the in-process client does not implement it. The load therefore adapts the width of each range to the density of the previous page.
With 50,000 keys in pages of 100, etcd counts each key 6 to 12 times instead of 250 (`TestRangesCountEachKeyAFewTimes`). The first request still counts all keys once, because no request finds the first key without that.

**Read-your-writes.** A list must show a write that preceded it, but the watch does not see the revisions of other keys. Each write therefore also changes one marker key, and a reader waits until the watch has reached that key's revision.
A full etcd accepts no put, so removing a record writes no marker. Readers fetch the records themselves, and drop one that is gone.

## Garbage collection and starts

Trees of pointers to entries made each collection follow seven pointers for each match. [The benchmark](history-benchmark.md#500000-matches-with-a-packed-index) has the effect of the following changes on a cluster.

| Option | Result |
|---|---|
| A higher `GOGC` | Rejected on paper. The heap was already at its limit |
| Allocating the loaded entries in slabs | Rejected on paper. It does nothing for the entries of a coordinator that has run for weeks |
| Trees of offsets into an append-only buffer | Rejected on paper. Replaced entries would need a rebuild of the whole index from time to time |
| Sorted items, concatenated in immutable strings of 2 KiB under a tree | Chosen |

| Three alternating runs on busy cores, unless there is one figure | Pointers | Packed |
|---|---|---|
| Bytes for each match, live / scanned | 188 / 138 | 214 / 10.5 |
| One collection with 300,000 matches, ms | 120, 66, 91 | 21, 30, 37 |
| Replacing an entry, µs | 2.6 | 19 |
| Loading without etcd's part, µs for each match | 3.0, 3.4, 3.9 | 3.9, 4.5, 4.7 |

In a coordinator with 500,000 matches, a collection fell from 0.55 to 1.3 s of CPU to 0.3 to 0.65 s. The rest is mostly etcd's own tree, which has four objects for each key.

**The load** pages through the keys alone, which etcd answers from memory, and reads the values of four pages at once. Its buffers at first made the heap larger: they were live at the load's last collection,
and an idle coordinator then grew to 600 MB. One more collection after the load ends that.

**Every start compacted etcd,** because the reclaimer took the whole database for growth. All three members then read every record, with a forced commit for each 1,000. A start now compacts only if the revisions
since the last compaction exceed an eighth of the keys. This is the likely cause of the idle CPU, which is measured just after a cold start and fell from 0.23 to 0.07 cores. It was not run by itself.

## Finding the copies that need work

| Option | Result |
|---|---|
| A queue of pending work in etcd | Not built. It knows nothing of a disk that was emptied, restored or damaged |
| One digest over all copies | Rejected on paper. 2,000 live matches would keep 40% of the shards different at all times |
| A digest over the complete copies | Rejected on paper. One copy that stays incomplete would make its shard differ for ever |
| A digest over the settled records, and a queue of pending copies on each node | Chosen |

The audit, the import and repair keep their rules, and only get fewer matches. A node's sweep still asks a coordinator, which now calls that node back for its survey. So the sweep needs both directions of that link.

**An unsaved frame is no difference.** A frame that a fence overtakes stays on one node. Its epoch's digest then differs from the decided one, so the node subtracts the hashes of the surplus frames before it compares.

**Retention by size** takes each node's bytes from the survey, and reads only the oldest matches. If another coordinator deletes one in between, its bytes are counted but it is no candidate, and a later match would go in its place.
Retention therefore surveys again after it has read the candidates, and uses the smaller count.

## Wrong guesses

- The index had its own watch stream, so that an election would not reload it. A session with an external etcd takes its second stream for a broken connection, and started again without end. Both watches now share one.
- I took the health level `ok` for "healthy" in the benchmark. A crash lowers that level for ten minutes, and the manual's definition ignores it.
- The time range above the list's cards pushed them off a phone's screen. It is now below them.

## What still grows

- A coordinator's start and memory grow with the records in etcd, as etcd's own do.
- An archive node's start lists all segment files, which takes about 0.3 s for 70,000. Avoiding that needs another layout of the directory.
- After a compaction of etcd, the check for a further one counts all keys.
- After a change of the archive nodes, each coordinator lists all tombstones, in a twentieth of the time.
- Matches with lost frames, and those of earlier releases until they are decided, are read in every pass.
