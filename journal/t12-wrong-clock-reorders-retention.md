# T12: one wrong clock made retention delete a newer match first (open)

**Found by** a model that forced the cause of [T8](t8-operator-sequence-deletion.md), with real nodes in one process.

**Symptom.** A match was interrupted while two archive nodes were down, and the clock of the third was 1,000 hours fast. After the cluster had
recovered, `--retention-mib` deleted a newer match instead of that one.

**Cause.** `getEndTime` takes the later of two clocks even if the time is not reliable, and nothing corrects an end in the future.

**Test.** `TestKnownBugT12OneWrongClockMakesRetentionDeleteALaterMatch` is expected to fail.
