# WA24: A partitioned relay served a deleted match

**Found by** an independent model tester, on recorded histories. A relay that shared a partition with one archive node served the match 44 s
after its deletion.

**Cause.** One complete copy was final, and the relay kept its last record without a limit.

**Fix.** A relay serves a match only if two of its archive nodes, or a coordinator with a quorum, say now that it exists. Running streams
repeat that check every 5 s. A deletion is confirmed only after two nodes have stored it.

**Test.** `TestOneCopyIsServedOnlyWhileACoordinatorKnowsTheMatch`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** With two archive nodes down and no coordinator quorum, replays are `unavailable`. With two paused, each refresh takes 2 s.

## Two nodes that missed the deletion

Other archive nodes could confirm a deletion in place of two of the match's own. A relay that was cut off with those two still served it.

**Fix.** A deletion is confirmed only once at most one holder lacks it. Removed nodes do not count.

**Test.** `TestDeletionIsConfirmedOnlyWithTwoTombstones` now requires that, and failed without the fix. It replaces the expected failure.

**Cost.** While two nodes of a match are down, its deletion takes effect but answers `unavailable`, however many other nodes run.
