# BP46: A snapshot of etcd brings removed archive nodes back

**Found by** an independent model tester, on the coordinators' records. After the restore of an external etcd's snapshot, two decommissioned
nodes were listed as down. `tuvalo backup` failed, and `remove-node` needed `--accept-data-loss`.

**Cause.** [The tombstone of a removal](bp35-nodes-removed-after-backup.md) applies only to a node without a stored address, and a snapshot has the addresses.

**Why it stayed open.** The two nodes may have rejoined after an earlier restore of that snapshot, and saved a match while the others were down.
Neither etcd nor a running node would show that.

**Fix.** A removal names the node's disk, and applies to a node that is down and has that disk in etcd, with or without an address. A node that rejoined with another
disk revokes it. One that rejoined with the removed disk is refused, as its operator had asked, and its frames return under a new `--id`.

**Test.** `TestRemovalAppliesOnlyToItsDisk`.

**Removals of `6194cdb`.** Their tombstones name no disk. The upgrade adds it from etcd, but not if etcd is restored first. Such a removal now applies to a node that is down, that no match names,
and whose ID is not known to be reused. The two histories remain: the node is the removed one, or it has rejoined unseen. In the second, its next heartbeat revokes the removal, whichever disk it has.
Until then the matches that only such nodes hold are `unknown_match`. `TestRemovalWithoutADiskAppliesToASnapshotUntilTheNodeReturns` fails without that.
