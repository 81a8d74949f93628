# HG33: The documented token function never recovered from a hung request

**Found by** an earlier model trial. A tap on the waiting message also cancelled the start.

**Cause.** Its `fetch` had no timeout and could wait in the browser's cache, and the tap paused the player.

**Fix.** Earlier work added `no-store` and a timeout, and changed the tap.

**Test.** `TestBrowserSite`, whose subtest `TokenSnippet` runs the example from the manual.

**Rerun.** There is no script. The test passes; it was not run against the old code.

**Cost.** None known.
