# WA124: A gap in a backup of `3c65ee8` can read as a loss

**Found by** an independent model tester, on the core. A backup of `3c65ee8` had a finished match with an unsaved gap, and another match had been deleted.
After the restore, the replay had every saved frame but ended with `data_loss`.

**Cause.** Such a manifest has no frame count, so [a rebuilt index](wa70-rebuilt-index-hides-absent-segment.md) takes a missing segment ID for a possible loss. Compaction removes segments too.

**Why it is not fixed.** That release records neither its compactions nor the gaps of a last epoch. The backup therefore equals one from which a segment with the gap's frames is absent.
Trusting it would undo WA70, and call saved frames never saved.

**Outcome.** The two backups remain equal, so the error stays. It now says that the gap is unproven, instead of naming a lost frame.
`TestRebuiltIndexLacksTheLegacyVotesOfAMatchThatMayLackASegment` and `TestLossErrorSaysWhetherTheFramesWereSaved` check that default.
