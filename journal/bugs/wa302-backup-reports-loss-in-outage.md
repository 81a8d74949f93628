# WA302: `tuvalo backup` reported lost data during an outage of the bucket

**Found by** an independent model tester.

**Symptom.** If a schedule of the previous file had been played and moved, the command said that the coordinators knew nothing of it, and advised a restore.

**Cause.** It took any error of the lookup for a loss.

**Fix.** Only `unknown_match` counts. Another error fails the backup with its own text.

**Test.** `TestScheduleWithoutAnAnswerIsNotReportedAsLost`.
