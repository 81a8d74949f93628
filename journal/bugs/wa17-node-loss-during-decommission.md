# A node lost during a decommission gave a false `data_loss`

An independent model tester found it, on the operator's procedures. Two original nodes held every frame, but after the removal of the lost node the replay ended with `data_loss`.

**Cause.** The retiring node filled the vacancy. It then counted as a new node without trust, and no longer as the predecessor of its replacement.

**Fix.** It remains a predecessor, and reports the trust in its own votes separately.

**Test.** `TestPredecessorThatFillsAVacancyRemainsAPredecessor` (now `TestPlanReplicaSet`) and `TestPredecessorThatFillsAVacancyStillAnswersForItsReplacement` (now `TestPredecessorFillsTheVacancyOfARemovedNode`).

**Rerun.** The script showed the bug before the fix. It and its control pass after it.

**Cost.** None.
