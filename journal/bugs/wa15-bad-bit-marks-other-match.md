# One bad bit made another match fail with `data_loss`

An independent model tester found it, on the archive. A frame of one match was damaged on one node, and an ordinary gap of another match became a loss.

**Cause.** A start marked the gaps of every match around the damage as lost.

**Fix.** An earlier change had fixed it. A start marks only a frame whose header identifies it, and otherwise lowers its own trust.

**Test.** `TestDamageOnOneNodeMarksNoGapOfAnotherMatchAsLost`, which was added after the fix and was not seen to fail.

**Rerun.** The script and its control pass.

**Cost.** None.
