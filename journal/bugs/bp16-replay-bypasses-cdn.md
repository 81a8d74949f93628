# BP16: The browser's replay bypassed the CDN

**Found by** an independent model tester, on the browser clients. 13 of 20 replays sent it no request.

**Cause.** The list of relays started at a random index, as that of coordinators does.

**Fix.** It starts at the first URL.

**Test.** In `web/test/replay-source.test.js`, "only the first URL of the ticket is asked while it works". It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** None known.
