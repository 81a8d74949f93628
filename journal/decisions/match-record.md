# One match record

Status: current. Package: `internal/archive`.

## Problem

A match's state had four sources: etcd, manifests, epoch descriptors and backups. The import inferred each field from a different one, and the restore had rules of its own.
Every field that a source lacked became a bug: [WA204](../bugs/wa204-restored-rebuilt-record.md), [LD28](../bugs/ld28-restored-end-reorders-retention.md),
[WA178](../bugs/wa178-restore-while-archives-are-down.md) and [LD13](../bugs/ld13-restored-coordinator-votes.md).

## Decision

Each write increments the record's version, and the record is copied whole to its archive nodes. `mergeCopies` combines etcd's record, a backup's and the nodes' with
`cluster.MergeRecords`. Two inferences remain. Nodes can learn of an epoch from its origin before any coordinator reaches them, and old data has only manifests.

The options below were compared by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| How does a change reach the nodes? | A queue in the writing coordinator, which retries while the node is live, and shares the batches of the driver's sender. The comparison finds what a crash drops | An outbox in etcd, which costs two more writes for each change |
| Where is a schedule stored? | On any three nodes, under a key that never has frames | In `Archives`, which would make audits, routes and the doubts of lookups treat it as a recording. Under its own key, whose tombstone would delete a broadcast of `3c65ee8` |
| What is a match that one node shows? | A hidden record in etcd, with the nodes that have answered | No record. Another coordinator, or a later comparison without the first node, would then answer `unknown_match` for good |
| How is a schedule's deleted broadcast found? | One prefix query for each schedule, when a node or etcd has restarted | Listing tombstones, whose number grows with all deleted matches |
| Which ended matches are cached? | Those with an undecided ledger, except the legacy one | All that need a decision. A rebuild of old data would put every match in the cache |

## What the version does not order

After a rollback, etcd repeats versions, and can overtake the nodes' before it hears them. The version therefore decides only what nothing else does. Epochs, Ends, deletions, ledgers,
decisions, replica sets and `keep` each have their own order. A copy with the same version and other contents makes the import write a higher one.

## Wrong guesses

- The first merge interrupted every live record without origins, as the rebuild of segment format 1 must. That also hit records that etcd already had.
- Marking every empty `starts_at` of an old backup as unknown would have reopened [WA176](../bugs/wa176-restore-of-a-cleared-start.md).
- A schedule's tombstone was taken for its cancellation, so a played match whose nodes were down was restored as deleted. That now needs the answers of all nodes but one.
- Pages of records were bounded only by their count. With inline decisions, 5,000 records can exceed the 64 MiB of a response, so pages now end at 6 MiB.

## Cost

Each write of a record is one more synced record on three nodes, batched for 100 ms. A schedule waits for two nodes. A rebuild rewrites each record on its nodes once.
After a loss of etcd, a match of which only one node runs is `unavailable`.

`BenchmarkImport` with 30,000 matches of old data, on four shared cores, in three alternating runs. Its archive nodes are maps in memory, and it sends them no copies.

| | `6194cdb` | With one record |
|---|---|---|
| Rebuild | 6.5, 6.0 and 6.3 s | 6.5, 5.7 and 5.7 s |
| Comparison without a difference | 4.8, 4.0 and 4.1 s | 5.3, 5.3 and 5.0 s |

## `kept` after a loss of etcd

In seed 5634183 of [the recorded histories](ledger-record-check.md), a deleted match lost `kept`. Only a log line of that run remains. It shows the title of a schedule, no `started_at`, and an `ended_at` at the time of the restore,
which is what a backup's schedule and its broadcast's tombstone give. The run had no retention, so a request had deleted the match, and only fields were wrong: `kept`, the invented `ended_at`, and potentially the epoch and the title.

A tombstone has no fields, and giving it the record would keep every deleted match's title on the archive nodes for good. So a deleted match is never `kept`, an unknown end is omitted, and a record that
learned of its deletion from a tombstone is `stale` (`TestDeletedMatchThatIsRebuiltFromItsTombstoneStatesNoUnknownFact`).

Reading the code for that case showed another, in which retention could delete a kept recording. A cancellation reaches etcd and one node, and is answered with `unavailable`. etcd is lost while that node is down.
A new keep finds the match kept, and succeeds without a change. Then the node returns with the higher version. Now each keep raises the version above the next cancellation's, and a cancellation is written only once two nodes hold
the version that it cancels, so no higher one can exist unseen. That costs a second round to the archive nodes. `TestUnconfirmedCancellationDoesNotUndoALaterKeep` and
`TestOnlyAKeepTakesEffectWithoutAQuorumOfArchiveNodes` fail without it.

## A reschedule that a restore undid

In seed 5688943, a match was rescheduled after a backup, and started while one of its nodes was down. After a loss of etcd that node answered first, and knew the match only from its origin. The rebuilt record took the
backup's schedule, gained versions with each ledger, and then replaced the other nodes' correct copies. It changed `started_at` too.

The version must not order what a record has only inferred. Such a record is now marked, and takes its schedule and start from any copy that has recorded them, on archive nodes as in etcd
(`TestRecordThatIsRebuiltFromOneNodeAndABackupYieldsToTheRecordedStart`). A counter of schedule changes was rejected, because a rollback repeats it too.

Scheduling needs no archive node, so a request succeeds after a rollback of etcd while the nodes with the lost changes are down. If two or more were lost, they replaced it when they returned.
Requiring a quorum of archive nodes would stop scheduling during their outages. Instead each change has a version that exceeds the previous one and is at least the time, so only a rollback together with
a clock that is behind the lost changes can misorder them (`TestChangeOfAScheduleAfterARollbackOfEtcdOutlastsTheLostChanges`).
