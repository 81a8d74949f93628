# Rebuilding and bounding the coordinators' records

Status: partly superseded by [one match record](match-record.md). Package: `internal/coordinator/catalog`.

## Problem

etcd was the only record of which matches exist, and of which were deleted. Losing it made saved matches `unknown_match`,
and a deleted record could never be dropped, so the database grew to its quota. There every write failed, deletions too.

## Decision

The archive nodes are the authority, and etcd is an index that can be rebuilt from them. One comparison then covers an
empty disk, an old disk, `--force-new-cluster`, a restored external etcd and a backup.

| Question | Chosen | Rejected |
|---|---|---|
| Backup | Records, merged into a running cluster | An etcd snapshot: restoring it is itself a rollback, and needs all coordinators stopped |
| A copy without a record | Imported, unless any live node has its tombstone | Deleted as garbage: that is every match after a loss. Waiting until a tombstone quorum is ruled out: it hides a saved match while two nodes are down |
| Two matches with one ID | An alias derived from the incarnation, so two reads find a record by key | A second index key for each match. Refusing grants while any archive node is down |
| Deleted records | The last 10,000 stay | None: a repeated deletion or a late encoder would behave differently from the release. An age: it needs a clock |
| Requests during a rebuild | A miss imports that one ID | `unavailable` until the end: one failing node would stop all grants |

The cost of the second row: a deleted match is listed again if etcd has lost or forgotten it, one node has an old copy, and every
node with its tombstone is down. It is deleted when one returns.

| Records | Rebuild, s | Comparison without differences, s |
|---|---|---|
| 3,000 | 0.56, 0.61, 0.69 | 0.42, 0.47, 0.43 |
| 30,000 | 6.3, 7.0, 7.2 | 4.9, 4.9, 5.2 |

These are `BenchmarkImport` on 6 cores, with archive nodes in memory.

## At the quota

etcd accepts only deletions of keys there, so a match's deletion stores its tombstones first and then drops the key.
Its alarm names a member, and every restart gives a member a new ID, so members also clear the alarms of former ones. With three
coordinators and a quota of 4 MiB, 2,517 live matches filled the database, and the alarm cleared 1.0 s after a quarter were deleted.

A restored external etcd can have the same cluster ID and a higher revision, so comparing either misses it. The cache is
reloaded whenever the watch stream breaks.

## What went wrong

- A deletion first required two tombstones. That refused deletions that the release accepted while two nodes were down. The
  deleted record is a copy too, so one suffices when no more nodes answer.
- A match without a stored end time first ended at the rebuild. In a run with real processes that made the middle one of three
  matches the newest for retention. Deriving the time from the video instead [deleted matches early](archive-operations.md#operator-sequences),
  so archive nodes now store the time as soon as it is recorded.
- The test of defragmentation failed in 3 of 40 runs with a file of 17 MB. The guess was that bbolt's pending pages hid the
  free space, but forcing a commit left it at 3 of 40. bbolt extends its file by a sparse 16 MiB, and the test read the apparent size.
- `wal.Repair` takes a record for torn only if a whole sector of it is zero, so the last record is truncated without it.
