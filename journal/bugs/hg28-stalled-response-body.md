# HG28: A stalled response hung the player and the publisher

**Found by** an independent model tester, on the browser clients. After 100 s, both players and `start()` still waited for one ticket or
grant.

**Cause.** The timeout ended with the headers.

**Fix.** A body that pauses for 3 s, or is not valid JSON, counts as a failure of its server.

**Test.** In `web/test/api.test.js`, "a response that stalls after its headers counts as a failure of its server". It failed without the
fix.

**Rerun.** The script and its control pass.

**Cost.** None known.
