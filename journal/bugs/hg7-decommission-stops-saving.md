# One crash or hung disk during a decommission stopped saving

An independent model tester found it, on the archive. No frame was saved although two original nodes were healthy.

**Cause.** The replacement ended the retiring node's votes, and then could not vote itself without an answer from every holder.

**Fix.** An earlier change let a replacement inherit the votes of an intact predecessor. The bug remained if either had restarted.
The replacement now writes to the retiring node last, and only if it will be able to vote.

**Test.** `TestSavedFramesSurviveAnyCrashDuringAReplacement`, and for the remaining case `TestRestartedPredecessorKeepsVotingWhileAnotherDiskHangs` (now `TestSavingContinuesThroughARestartAndAReplacementWhileAnotherDiskHangs`).

**Rerun.** Both scripts passed before this last change. They and their controls pass after it.

**Cost.** A replacement takes one more round trip for each match.
