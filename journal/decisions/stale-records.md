# Acting on a record that may be stale

Status: partly superseded by [one match record](match-record.md). Package: `internal/coordinator`.

## Problem

etcd is an index of the archive that can be lost or rolled back, but several paths took its word as final. Each row failed a
directed test at `3c65ee8`, except the last four, which were found by reading every caller of the store.

| Path | Fault |
|---|---|
| `POST /end` on a restored schedule | Its deleted record gave all three copies of the played match a tombstone |
| Retention | It deleted a kept match on the answer of the one node that had missed the `keep` |
| `keep` on a rolled-back record | It succeeded with version 1, which the nodes' version 2 (not kept) then overrode |
| A replay or ticket from a coordinator without a quorum | `unknown_match`: "has not started" |
| Publishing a restored schedule | A second epoch 1 under the played match's key. On other nodes, repair would have mixed both |
| Restoring a schedule whose ID is taken | It was stored as deleted under an alias, with the same tombstones |
| Retention after a change of the record | It checked only `keep` again, so it could delete a match that had just continued |
| An interrupted record whose epoch had continued | Retention counted from the first interruption |
| A forced end on a rolled-back epoch | Its End could land in an epoch that has frames |

## The rule

Facts that only grow cannot be stale: a match has started, has ended for good, or was deleted. Absences can: no record, not started,
not kept, no later epoch. Everything acknowledged is on two nodes, so an absence holds once fewer than two of the nodes that could
contradict it are uncompared. `catalog.LookUpMatch` attaches that doubt to each record that a request reads by ID.
A doubted record can let a request proceed, but cannot refuse it for good or delete.

Retention applies the same count to the replicas that its audit has just read, and deletes by compare-and-swap on the audited revision.
A match that it cannot confirm still counts as the oldest, or a size limit would delete newer matches in its place.

| Option | Outcome |
|---|---|
| A check in each handler | Rejected: the review above found twice as many paths as the report had |
| `unavailable` for everything while a node is uncompared | Rejected: one dead node would stop all grants |
| The count alone | Not enough. An empty etcd knows no node, so nothing is uncompared. Backups now name the archive nodes, but those of earlier releases do not |
| A cancelled schedule says nothing about frames | Added. Only a record with an epoch leads to tombstones, so a cancellation is safe even when the count is wrong |
| A new key at every start of a schedule | Rejected: relays hold waiting viewers by key. Only a doubted schedule gets one, and its viewers must join again |
| Archive nodes chosen at scheduling | Rejected: a match would start on nodes that have failed since, or change its key whenever one has |

`TestOperatorSequences` now schedules and keeps matches, and cancels the schedules of a backup that it restores during an archive outage. Seeds 1 to 40
pass. With cancelled schedules deleting again, 3 of 8 seeds fail. Its check was wrong twice: it took a cancelled schedule that its recording
had just replaced for a deletion, and it did not count kept matches toward the size limit.

## What remains

A schedule can still start twice under one key if the nodes that saved it are all down and unknown to the restored data. That takes an etcd
disk or a backup from before those nodes were added, or a backup of an earlier release. On the same nodes, the epoch's nonce refuses
the second encoder.

The doubt is also raised when nothing was rolled back, because a restart looks like a restored disk. At first one restarted coordinator was enough,
so a rack that failed with a coordinator and two archive nodes could have ended a final's wait. Coordinators now pass their comparisons on in heartbeats.
If two archive nodes have been down since all coordinators restarted, a schedule still gets a new key, and its waiting viewers see an end. Letting them follow would take
a change in relays and in both clients, which hold on to the first key that they are given.
