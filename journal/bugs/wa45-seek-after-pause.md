# WA45: A seek landed before a long pause

**Found by** an independent model tester, on the clients and connectors. `seek(15)` showed the frame at 2.2 s.

**Cause.** The player clamped the position at a segment that it decoded only as a reference.

**Fix.** It does not clamp before a `dependent` segment.

**Test.** In `web/test/replay-source.test.js`, "a seek passes a pause within a GOP". It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** None known.
