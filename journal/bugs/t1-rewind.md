# T1: `TestBrowserReplayPages/Rewind` timed out

**Found by** CI, which refused a commit when this test failed after 62 s.

**Cause.** It was a product bug that had been fixed before this round ([continuous-integration.md](../decisions/continuous-integration.md#failures-now-and-then)).
The watch page updated its replay link four times a second, so a click just after the jump to a new epoch rewound from the previous one.
CI's own message was not available, so the evidence is the reproduction recorded there.

**Fix.** The link follows every frame.

**Test.** The test now compares the link with the player's position at every frame. With the page's listener removed, it failed in 2 of 2 runs.

**Rerun.** It passed 48 of 48 runs, four at a time on eight cores that were also compiling.

**Cost.** None.
