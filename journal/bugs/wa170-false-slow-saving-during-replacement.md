# WA170: An origin reported slow saving while a predecessor completed the quorum

**Found by** a model that read the fix of [WA123](wa123-false-save-error-during-replacement.md). With one archive node down and a replacement that could not write,
an origin counted one fast node and reported `saving_slow`, although the predecessor kept up.

**Cause.** The check for slow saving ignored predecessors.

**Fix.** It counts a predecessor in place of a replacement that cannot write, if there is no quorum without it. Otherwise a predecessor that has stopped voting could hide a slow voter.
The rules for votes do not change.

**Test.** `TestSavingIsNotSlowWhileAPredecessorCompletesTheQuorum` (now `TestPredecessorVotesUntilTheNextLedgerHasAQuorum`) failed without the fix. It uses real archive nodes in one process. There is no script.

**Cost.** None.
