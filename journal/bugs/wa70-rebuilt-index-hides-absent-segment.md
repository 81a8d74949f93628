# WA70: A rebuilt index hid an absent segment

**Found by** an independent model tester, on the archive. One node lost its index and a segment from the middle of a finished
match, and the only other copy was lost too. The replay called those confirmed frames never saved.

**Cause.** A node with a rebuilt index took its copy of an ended match for complete if it had the last frame. Commit `e99aec8` introduced that rule.

**Fix.** The manifest records the number of frames at the end of the match. A rebuilt index with fewer neither votes nor proves absence until it has reconciled.

**Test.** `TestRebuiltIndexDistrustsAnEndedMatchThatLacksASegment` (now `TestRebuiltIndexLacksTheLegacyVotesOfAMatchThatMayLackASegment`). It failed without the fix. `TestAbsentSegmentOfTwoRebuiltIndexesIsALoss` was an expected failure until then.

**Rerun.** `rebuilt_index_denies_lost_frames.py` omitted 90 confirmed frames before the fix. It and its control now give `data_loss`.

**Cost.** Manifests gain `frame_count`, which `3c65ee8` ignores. After the upgrade, repair writes one more manifest for each ended match.

**Manifests of `3c65ee8`.** They have no count, so a rebuilt index now trusts its copy only if the IDs of its segments have no gap, or if it lacks no frame before the last that no seal excludes.
`TestRebuiltIndexDistrustsAGapUnderAManifestWithoutAFrameCount` (now `TestRebuiltIndexLacksTheLegacyVotesOfAMatchThatMayLackASegment`) failed without that.

A first version ignored the segments' IDs and the seals of empty epochs. Two independent model testers found that it restored complete matches of an old backup with `data_loss`.
`TestRebuiltIndexTrustsAGapUnderAnEarlierManifestIfNoSegmentIsAbsent` (now `TestRebuiltIndexHasTheLegacyVotesOfAGapIfNoSegmentIsAbsent`) failed with it. Compaction leaves a gap in the IDs too, so after deletions the unsaved gaps
of such a backup still read as lost.
