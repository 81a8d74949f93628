# HG50: an old removal removed archive nodes that held newer matches

## Finding

An independent model tester, on the coordinators' records, reused the IDs of two decommissioned nodes after a loss of etcd. After a second
loss, the coordinator removed both nodes before their first heartbeats. This was a regression of the [fix of BP35](bp35-nodes-removed-after-backup.md).

## Cause

Nothing withdrew the tombstone `ID@removed` when the ID was accepted again, and a rebuild applied it without checking the node's matches.

## Fix

When a live node has the ID of such a tombstone, coordinators store `ID@reused`, which overrides it. A rebuild also removes no node that a
match names as a holder, and none while a live node fails to answer.

## Tests

`TestOldRemovalDoesNotApplyToAHolderOfAMatch` and `TestOldRemovalDoesNotApplyToAReusedIDWhoseMatchesAreUnknown` fail without the fix.
`stale_removal_removes_running_node.py`, with and without `--replace`, and `restore_lists_removed_nodes.py` pass, as do their controls.

## Cost

After a loss of etcd, an operator must repeat the removal of a reused ID. The same holds for a node whose matches had not moved yet, unless the backup
has its removal. A rebuild reads the inventories and records once more before it applies a removal.

An old removal still applies if a backup names the node, and no running node has either `ID@reused` or one of its matches.
A removal in the backup itself now yields to `ID@reused` too. `TestRemovalInABackupDoesNotApplyToAReusedID` fails without that.

## Why the rest has no fix

Take two removed IDs. In one history they never return. In the other, etcd is lost, and both are reused and save a match while all other nodes are down. That cluster cannot
know of the removal, so it must admit them. Then both stop, etcd is lost again, and the other nodes start. These nodes and the backup are the same in both histories. Keeping the removal is
wrong in the second, and dropping it is [BP35](bp35-nodes-removed-after-backup.md) in the first. The node's frames stay on its disk, and return under a new `--id`.

With one reused ID, the import could wait until every other node has answered. That was rejected, because one node that is down during a restore would then make unknown IDs `unavailable`.

## Outcome

The two histories differ in the node's disk, which removals and backups now name. A removal applies only to that disk. If the backup predates the reuse too, the
removal is imported, and the node's first heartbeat from another disk revokes it. `TestRemovalAppliesOnlyToItsDisk` and
`TestImportedRemovalIsRevokedByAHeartbeatFromAnotherDisk` fail without that.

A removal that `6194cdb` stored names no disk, so any heartbeat revokes it once it was imported. That now also holds if `6194cdb` itself imported it, which its record shows by having neither an address nor
an operator's change (`TestRemovalThatTheEarlierReleaseHasImportedIsRevokedByAHeartbeat`). If the removed node itself returns, it is admitted too, as it is by any cluster that has lost the removal.
