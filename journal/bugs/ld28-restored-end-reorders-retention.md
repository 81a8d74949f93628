# LD28: a restored coordinator made retention delete a newer match first

**Found by** a model that forced the cause of [T8](t8-operator-sequence-deletion.md), with real nodes in one process.

**Symptom.** A match was interrupted, a second one ended, and the coordinator started on a copy of its disk in which the first was live.
A third match exceeded `--retention-mib`, and retention deleted the second. Without the restore it deleted the first.

**Cause.** `updateRecord` ignores a manifest's end if the match was abandoned. The record stays live, so it counts toward the size but cannot be deleted.
It is then abandoned again with the current time, although it has no new frame.

**Fix.** The import now takes over such an interruption with its time, unless the record shows that the encoder has returned since. Until then the match
keeps its turn in retention, so no later one is deleted for it.

**Tests.** `TestRestoredCoordinatorDeletesAnInterruptedMatchInItsTurn` was the expected failure. `TestInterruptionIsImportedUnlessTheEncoderHasReturned`
and `TestStaleLiveRecordKeepsItsTurnInRetention` cover the two parts.

**The rest.** If the match's nodes stay down for the abandon timeout, the coordinators must interrupt it again before they can learn the first time. The nodes now hold the
[whole record](../decisions/match-record.md) with the decision of the first interruption. A merge that takes that decision also takes its time, unless a voting ledger has followed.
`TestSecondInterruptionDuringAnArchiveOutageKeepsTheOrderOfRetention` and `TestRepeatedInterruptionKeepsTheTimeOfTheDecidedOne` cover that.

**Cost.** The field `revoked_end` stays for the data of earlier releases.
