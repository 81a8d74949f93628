# HG157: After the upgrade, one late archive node makes finished matches unavailable

**Found by** an independent model tester. A finished match of `3c65ee8` or `8af61b8` with a gap or an unused grant is `unavailable` until its third node has answered once. **The bug is open.**

**Cause.** The legacy ledger has no voters, so an absence needs all three nodes.

**Why two disks were not accepted.** Readers treat an undecided legacy match as final, because every proof has the same answers. With two, the decision could add an unsaved frame from the third node
to a playlist that was served as complete. An End on a disk does not exclude a rollback either, because repair copies Ends. A safe fix would use two disks only in the decision,
and mark the copied Ends. It was not built.

**Way out.** Start the third node, or remove it.

**Test.** `TestKnownBugHG157FinishedLegacyMatchWithAGapNeedsItsThirdNode` is expected to fail.
