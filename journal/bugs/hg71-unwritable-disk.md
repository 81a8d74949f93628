# HG71 (open): A disk that stays unwritable blocks a new disk, or its own decommission

**Found** as the remainder of [HG70](hg70-full-node-refuses-manifest.md), which an independent model tester reported. The peer with the new disk, or the node's replacement, does not vote, so saving can stop.

**Cause.** Both must first store a manifest on that node. Without a ballast, or on a disk that fails every write, the manifest is still refused.

**Why it is open.** The new disk cannot continue without the manifest: the node votes again once it can write, and would then form a quorum with the replaced process,
which loses saved frames ([LD43](ld43-retiring-node-misses-claim.md)). A claim that is held only in memory would not survive its restart.

**Test.** `TestKnownBugHG71FullNodeWithoutBallastBlocksANewDisk` (now `TestNewDiskVotesAlthoughAPeerCanStoreNoFence`) was expected to fail.

## Outcome

A process whose disk is full or hung fences in memory. `TestNewDiskVotesAlthoughAPeerCanStoreNoFence` replaces the expected failure. See [ledger-storage.md](../decisions/ledger-storage.md).
