# WA26: a deleted match could return

## Finding

A model read in [catalog-rebuild.md](catalog-rebuild.md) that a confirmed deletion was undone if etcd was lost while the node with its only
tombstone was down.

## Cause

One tombstone confirmed a deletion. The other two nodes then cannot tell that case from a saved match with one crashed node, which must
replay.

## Fix

A deletion is confirmed only once two nodes have stored it. It still takes effect with fewer.

## Tests

`TestDeletionIsConfirmedOnlyWithTwoTombstones` fails without the fix. There is no script.

## Cost

With one running archive node, a deletion answers `unavailable`. If etcd is lost while both nodes with the tombstone are down, a third that
has missed it still lists the match until one returns.
