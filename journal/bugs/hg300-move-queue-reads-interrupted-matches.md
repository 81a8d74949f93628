# HG300: each pass of the mover read all interrupted matches

**Found by** an independent model reviewer, from the code.

**Symptom.** Interrupted matches never move, but each added 1 ms to the pause between two passes: eight minutes for 500,000.

**Cause.** The pass listed all ended matches.

**Fix.** It lists only the class of finished matches in the index.

**Test.** `TestPassReadsNoInterruptedMatchAndMovesNoneBeforeAllCoordinatorsHaveTheFlag`.
