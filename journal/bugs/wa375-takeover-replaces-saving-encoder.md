# WA375: A second encoder replaced one that was saving, if the coordinators could not reach its origins

**Found by** an independent model tester.

**Cause.** A takeover took unreachable origins for an absent encoder. LD1 had fixed that only for deletions and `end`.

**Fix.** It asks the archive nodes whether frames arrive, by the same function. That costs a takeover 3 s if no origin answers.

**Test.** `TestEncoderThatSavesIsNotReplacedWhileItsOriginsAreCutOff`. The tester's script passes.
