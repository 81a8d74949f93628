# WA172: A seek in the web player could end in the previous epoch

**Found by** an independent model tester, who read the fix of [WA171](wa171-estimated-end-overlaps-later-frames.md).

**Cause.** The last segment of an epoch has an estimated end, which can follow the start of the next epoch. A seek into that overlap chose the earlier segment, and so moved to its last frame.

**Fix.** For a seek, a segment ends no later than the next one starts, unless that one is lost.

**Test.** "A seek into an epoch that an estimated end overlaps starts in that epoch" in `web/test/replay.test.js` failed before the fix. The case was not run in a browser.

**Cost.** None is known.
