# WA136: removing an unfinished replacement let one lost disk cause a false `data_loss`

**Found by** an independent model tester, on the operator's procedures.

**Symptom.** The replacement of a decommissioned node was stopped and removed during its copy. Another voter lost its disk during the next copy. All 600 saved frames of an
interrupted match were on two healthy nodes, but its replay ended with a permanent `data_loss`.

**Cause.** The next replacement filled a vacancy, so the healthy original node was no longer a predecessor, and neither voted nor proved absence.

**Fix.** A replacement votes only after its predecessor has stored the version that added it. If the predecessor has not, `cancelReplacement` makes it a voter again, and an ordinary move follows.

**Test.** `TestPredecessorReturnsIfItsReplacementCannotFinish` (now `TestPlanReplicaSet`) fails without the fix. `removed_replacement_false_data_loss.py` passes, as does its variant with a live match.

**Cost.** The next copy starts one audit later. If the replacement may have voted, or the predecessor does not answer, the removal still counts as the loss of a disk.
