# BP35: a restore listed decommissioned nodes that could not be removed

## Finding

An independent model tester, on the operator's procedures, found that two nodes that were decommissioned after a backup returned as down,
and each blocked the other's removal.

## Cause

Only etcd knew of their removal, so a rebuilt coordinator took them for nodes that might hold unknown matches.

## Fix

The archive nodes store each removal as a tombstone. Coordinators apply it to a node that they have not heard since the rebuild.

## Tests

`TestNodeThatWasRemovedAfterTheBackupStaysRemoved` fails without the fix. `restore_lists_removed_nodes.py` and its control pass.

## Cost

Each archive node stores one tombstone for each removed node. The formats are unchanged.
