# HG35: one crash during a replacement stopped saving

**Found.** By an independent model tester, on the core. No frame was saved for 28 s, although the node that was being replaced had
recovered.

**Cause.** Once the origin learned the new replica set, it stopped sending to the predecessor, while the replacement could not
vote yet.

**Fix.** The origin sends to both until the predecessor answers that it has left the set. Their votes count as one.

**Test.** `TestPredecessorVotesInTheNewSetUntilItsReplacementDoes` (now `TestSavingContinuesThroughAReplacementWhileAnotherNodeIsDown`) failed before the fix.

**Rerun.** `crash_during_replacement_stops_saving.py` passed. Saving still paused for 5 s, or 2 s with `--decommission`, and not
in the control. The script limits repair to 1 MiB/s. The pause is probably the replacement's second copy, during which neither
node votes; that was not measured.

**Cost.** A fourth copy leaves the origin during a replacement. `slow_archives` saved every frame, with a p99 latency of 2.4 s.

`TestKnownBugHG35CrashDuringTheSecondCopyOfAReplacementPausesSaving` (now `TestReplacementVotesBeforeItHasCopiedAnything`) held that second copy, during which no frame is saved. It was expected to fail.

## The second copy

That copy had every frame that the replacement had missed during the first.

**Fix.** After a first copy of over 250 ms, the replacement copies once more before it fences its predecessor. The origin sends it the later frames.

**Test.** `TestReplacementCatchesUpBeforeItFencesItsPredecessor` (now `TestReplacementVotesBeforeItHasCopiedAnything`). It failed without the fix. The tester's script was not rerun.

**What remains.** Neither node votes while the frames in flight are copied. Voting right after the fence was not attempted, because the coordinators'
plans take a node that has not reconciled for one that cannot vote.

## Outcome

[Ledgers](../decisions/ledger-procedure.md) fixed what remained. A replacement votes in its own ledger at once, and copies the earlier frames meanwhile.
`TestReplacementVotesBeforeItHasCopiedAnything` replaces the tests above.
