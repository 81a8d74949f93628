# WA26: a deleted match could return

## Finding

A model read in [catalog-rebuild.md](../decisions/catalog-rebuild.md) that a confirmed deletion was undone if etcd was lost while the node with its only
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

## Why the rest has no fix

That third node has the same bytes whether the match was deleted on the other two or not, and the empty etcd knows nothing. If it was not deleted, one complete copy must
replay it. Refusing in both cases would hide every recording whose other two nodes are lost. Confirming a deletion only with three tombstones would stop deletions and retention during any single crash.

## Safe default

Both histories now answer `unavailable`, until a second holder answers, an operator removes the silent ones, or a backup restores the match. That gives up the
replay from one node after a loss of etcd, and no recording. `TestRebuiltRecordIsUnavailableUntilTwoHoldersHaveAnswered` and
`TestRemovalOfAHolderConfirmsARebuiltRecord` cover it, and [the match record](../decisions/match-record.md) has the alternatives.

## A record that predates the deletion

A backup or an old disk of the coordinators can bring back the record of a deleted match while both nodes with its tombstone are down. The match is then
listed, and a third node that has missed the tombstone replays it, until one of the two returns. No rule can tell these histories apart:

| | Deleted | Not deleted |
|---|---|---|
| Before the fault | The record is copied, and the match is then deleted on `a` and `b` | The record is copied, and nothing changes |
| The fault | `a` and `b` stop, and the coordinators return to the copy | The same |
| What can be read | The old record, and `c` with its frames | The same bytes |

For an old disk, the right column is also an ordinary restart of the coordinators while two archive nodes are down. Hiding the match would
then hide every recording of those nodes, although one complete copy must replay. A restore could hide its matches, but it is the operator's
way to make those of a rebuild available, and its purpose is to list what the backup has. Listing destroys nothing, and the deletion takes effect again with the first tombstone.
