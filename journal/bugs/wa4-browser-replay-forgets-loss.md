# WA4: The browser's replay forgot lost frames

**Found by** an independent model tester, on the browser clients. After a relay restart, a replay with lost frames ended without an error.

**Cause.** Each retry looked for a loss only from its own starting segment.

**Fix.** The source remembers a loss until the next seek. The element also passes it to the worker that continues after a token refusal or
"Try again"; that hand-over has no browser test.

**Test.** In `web/test/replay-source.test.js`, "a loss is reported after a retry that starts beyond it". It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** None known.
