# WA123: `save_error` was set while a retiring node kept saving

**Found by** an independent model tester, on the core. During a decommission, the replacement and one other node were down. The publisher was told that 1 of 3 nodes was available,
although the retiring node and the third saved every frame.

**Cause.** The origin checked its connections only to the new replica set's voters.

**Fix.** A predecessor counts in place of a replacement that cannot write. Once it has stopped voting, the writer's own check reports that.

**Test.** `TestPredecessorCountsAsAvailableInPlaceOfItsReplacement` (now `TestPredecessorVotesUntilTheNextLedgerHasAQuorum`). It failed without that substitution.

**Rerun.** `false_save_error_during_replacement.py` failed before the fix, and passes.

**Cost.** None known.
