# HG70: A node with a full disk blocked a new disk, or its own decommission

**Found by** an independent model tester, on the fix of [LD43](ld43-retiring-node-misses-claim.md). Another program had filled one archive disk. A peer with a new disk never voted,
so saving stopped. The full node's replacement never voted either, and `tuvalo decommission` waited.

**Cause.** Both must first store a manifest on the full node, which refused every record.

**Fix.** A manifest from another node takes the ballast, as a deletion does. The node's own repair does not.

**Test.** `TestNewDiskStoresItsClaimOnAFullNode` (now `TestNewDiskVotesAlthoughAPeerCanStoreNoFence`) and `TestFullNodeIsReplaced`. They failed without the fix.

**Rerun.** `1-full_retiring_node_blocks_new_disk.py`, also with `--voter` and `--index`, and `3-full_node_is_never_decommissioned.py` pass. So do the scripts of LD43 and LD44.

**Cost.** If the other program takes that space too, the node has no ballast for a deletion or a start.

A disk that stays unwritable is [HG71](hg71-unwritable-disk.md).
