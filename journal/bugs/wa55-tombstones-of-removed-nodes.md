# WA55: removals lost the tombstones of a deleted match

## Finding

An independent model tester, on the operator's procedures, found that a restore listed a deleted match again after its three nodes had been
replaced one at a time.

## Cause

Only a decommissioning copied tombstones.

## Fix

After each change of the archive nodes, once none is down, coordinators copy every tombstone that fewer than three hold. That includes
matches that etcd has forgotten.

## Tests

`TestTombstoneIsCopiedToTheReplacementOfARemovedNode` fails without the fix. `deleted_match_returns_after_node_replacements.py` and its
control pass.

## Cost

Each coordinator reads all inventories once more after an archive node starts or is removed.
