# WA47: The Download button gave a truncated file

**Found by** an independent model tester, on the clients and connectors. The file had 150 of 450 frames.

**Cause.** It took `to` from the player's outdated timeline.

**Fix.** The click loads the index, fails if that has an error, and omits `to` for a finished match.

**Test.** In `web/test/replay-source.test.js`, "a download is limited to the listed frames only while its match is unfinished". It tests a
new method, so only the script shows the old fault.

**Rerun.** The script and its control pass.

**Cost.** None known.
