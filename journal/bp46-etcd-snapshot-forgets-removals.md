# BP46 (open): A snapshot of etcd brings removed archive nodes back

**Found by** an independent model tester, on the coordinators' records. After the restore of an external etcd's snapshot, two decommissioned
nodes were listed as down. `tuvalo backup` failed, and `remove-node` needed `--accept-data-loss`.

**Cause.** [The tombstone of a removal](bp35-nodes-removed-after-backup.md) applies only to a node without a stored address, and a snapshot has the addresses.

**Why it is not fixed.** The two nodes may have rejoined after an earlier restore of that snapshot, and saved a match while the others were down.
Neither etcd nor a running node would show that, so applying the tombstones could remove that match's only copies.

**Way out.** Start an empty etcd and run `tuvalo restore`, which passed as the tester's control.

**Test.** `TestKnownBugBP46EtcdSnapshotForgetsARemoval` is expected to fail.
