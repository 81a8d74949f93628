# HG26: A replay that was opened during an interruption ended early

**Found by** an independent model tester, on the browser clients. It hung or ended at 25 s of 74 s. Earlier work had fixed only the hang.

**Cause.** The player took an interrupted match's index for complete.

**Fix.** It loads the index again before it ends such a replay, and before a seek beyond its end.

**Test.** In `web/test/replay-source.test.js`, "an interrupted match continues with its next encoder". It failed without the fix.

**Rerun.** The variant with a new encoder and its control pass. The other variant passed before this change.

**Cost.** One more index request at the end of such a replay.
