# Finished matches cost nothing until they differ

Model-written. The rules are in [the coordinator's README](../internal/coordinator/README.md#finished-matches).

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
