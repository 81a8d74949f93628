# WA177: `tuvalo restore` printed wrong counts for coordinators of `3c65ee8`

**Found by** a model, as a lead. Another model reproduced it on real processes.

**Symptom.** For a backup whose one record existed, it printed "Restored: 0. Already present: 0. Deleted since: 0."

**Cause.** That release returns only `restored_count`, and the command printed the absent counts as 0.

**Fix.** If the counts do not add up to the number of records, the command says that the others exist already or were deleted.

**Test.** `TestRestorePrintsOnlyTheCountsThatItReceived` (since deleted) covers the new text. The command was also run against a cluster of `3c65ee8`, before and after the fix.

**Cost.** None.
