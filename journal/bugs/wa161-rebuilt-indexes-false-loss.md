# WA161: Two rebuilt indexes gave a resumed match a false `data_loss`

**Found by** an independent model tester, on the fix of [WA117](wa117-staggered-restore-denies-frames.md). Two nodes rebuilt their indexes while the third was down, and an encoder
resumed an interrupted match. Its replay had every frame, but ended with `data_loss` for good.

**Cause.** Any frame after the manifest's last one counted as evidence of an old disk, even one for which the node had just voted.

**Fix.** Later frames of an epoch are such evidence only if they begin before the node's own, or the node has none, or has that epoch from another grant. The node checks
this before it copies a frame, so its own are from an origin.

A first version required the node to hold each peer's first such frame. A peer that returned during the match had a newer one than the node's answer, which gave the
false loss in 3 of 12 runs with three rebuilt indexes.

**Test.** `TestRebuiltIndexesKeepTheirTrustInAMatchThatTheySawResume` (now `TestRebuiltIndexesLoseNothingOfAMatchThatTheySawResume`) failed without the fix. `TestOnlyFramesThatANodeHasMissedVoidItsTrustedEnd` (now `TestLegacyBackupsProveTheEndOnlyOfAMatchThatHasNotContinued`) covers the rule.

**Rerun.** `2-rebuilt_indexes_false_data_loss.py` failed before the fix, and passes. The scripts of WA117 and WA118 still get `data_loss`.

**Cost.** None.

A match that resumes before the rebuilt nodes have listed it is [WA162](wa162-match-resumes-before-rebuild.md).
