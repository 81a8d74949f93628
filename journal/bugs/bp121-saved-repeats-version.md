# BP121: `match.saved` repeated the version of `match.ended`

**Found by** an independent model tester.

**Cause.** Both events come from one write of the record.

**Fix.** A write takes one version for each of its events. Adding one only to the event would have given it the version of a later deletion.

**Test.** `TestEachEventHasAHigherVersionThanTheOneBeforeIt`. `saved_webhook_repeats_version.py` passes.
