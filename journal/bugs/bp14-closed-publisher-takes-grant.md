# BP14: A closed publisher took a grant

**Found by** an independent model tester, on the browser clients. `start(); close()` made a scheduled match live, and the next publisher got
`encoder_active`.

**Cause.** Nothing checked the state before the request.

**Fix.** `close()` aborts the request and all its further attempts. It also no longer leaves an encoder open.

**Test.** In `web/test/publisher.test.js`, "a publisher that is closed during its start sends no further request". It failed without the
fix.

**Rerun.** The script and its control pass.

**Cost.** None known.
