# BP18: a removed archive ID was accepted after a restore

## Finding

An independent model tester, on the operator's procedures, found that a removed archive node could join again after the loss of all
coordinators and a restore.

## Cause

Removals existed only in etcd.

## Fix

A backup names the removed nodes, and a restore removes them again. It leaves out one that has run since the loss, because that may hold new
matches.

## Tests

`TestBackupRestoresTheRemovalOfAnArchiveNode` fails without the fix. `removed_archive_id_is_accepted_again.py` and its control pass.

## Cost

Backups have the new field `removed_archive_nodes`. The archive nodes
hold [later removals](bp35-nodes-removed-after-backup.md).
