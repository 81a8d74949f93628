# WA89: Ending an interrupted match sent no `match.ended` or `match.saved`

**Found by** two independent model testers, on the archive and the clients. They ended interrupted matches while two archive nodes were down. The matches ended with the time
of their interruption, and without these events.

**Cause.** The import found the End before the request had recorded it. It took the manifest's time of the interruption for a sign that a coordinator had
recorded this End earlier, so it treated it as a repetition. The same could happen to an encoder that resumed and ended without saving a further frame.

**Fix.** [WA87](wa87-end-confirmed-with-one-copy.md) leaves a forced end to its request. A record also keeps the time of its last interruption, and the import takes an End only with a later time.

**Tests.** `TestImportLeavesAForcedEndToItsRequest`, `TestImportLeavesTheEndOfAResumedEncoderToItsOrigin` and `TestNewEpochRevokesTheTimeOfAnInterruption` fail without the fix. Both testers' scripts pass.

**Cost.** None beyond that of WA87.
