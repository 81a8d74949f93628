# Records that a disk has lost without a trace

Status: partly superseded by [ledgers](ledgers.md). Package: `internal/archive`.

## Problem

A gap reads "not saved" only while nodes can deny it. In three cases at `3c65ee8` they denied acknowledged frames, and the replay of an
unfinished match ended as complete. Each now has a test in `internal/archive/rollback_test.go` that failed before.

| Case | Why it was missed |
|---|---|
| Damage before indexing, after the match's last intact frame | `markHolesAsLost` marked only holes between two neighbors in the damaged segment |
| Damage to the last commit of every copy | It looked like a write that a power loss had torn |
| Two disks rolled back, while the third lacks the frames | It looked like two restarts |

## Decision

All three are one event: the disk has lost synced records and cannot say which. That is what an emptied disk means, so the node takes the
same trust, and the existing rule marks absent frames as lost once two nodes have it. `markHolesAsLost` is gone. Two signals detect the event:

- The separator that proves a sync is written right after that sync, not with the next commit. That costs one 8-byte write and no sync, and
  survives a crash of the process. The format is unchanged, because a scan already ignored a separator without a record.
- Each heartbeat carries the end of the node's log. Coordinators keep it in memory, and in etcd every 2 s, and return it with the survey.

A node counts as not having answered until that comparison. Without this, the first of two rolled-back nodes could reconcile with the
second, which still claimed its votes, and the loss would be denied for good.

| Rejected | Reason |
|---|---|
| Calling the tail of every unfinished match lost after two restarts | Every power loss of the cluster would raise `data_loss` |
| The origin's last acknowledged sequence in the match record | It misses a hole below later frames, and needs a write for each match instead of each node |
| A second sync for each commit | It doubles the syncs to cover only damage in the seconds before a power loss |

Taking the trust of every match was too coarse: it would mark the tails of all old interrupted matches as lost. A match keeps its vote if the
disk holds the time of its last end, and it has no record in the damaged segment. A damaged frame whose header is intact and follows a held
frame is marked alone, so a flipped bit does not turn an unsaved gap into a loss.

## What remains

A rollback by less than one heartbeat, or by less than about 3 s if the coordinators restart too, is not detected. Neither is damage to the last
commit within that time before a power loss, or any rollback after the loss of all coordinators' disks.
