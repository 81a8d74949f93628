# T14: the distant browser's failover test lost frames in CI

**Found by** CI, once. `TestDistantBrowserDrawsEveryFrameThroughRelayKillAndPause` missed 36 frames, and its oldest picture had an age of 1.82 s instead of the usual 1.15.

**Cause.** It is probably a lack of CPU, because the test ran beside the other end-to-end tests, and it is the only one that requires every frame in a browser.
The log has no measure of CPU. These runs were on 32 cores, half with the scheduler before the fix of BP48 and half with the one after it.

| Copies at once | Runs that lost frames, before / after | Oldest picture |
|---|---|---|
| 16 | 0 of 16 / 0 of 16 | At most 1.35 s |
| 40 | 33 of 40 / 32 of 40 | Mostly 1.81 to 1.84 s |

**Fix.** The test runs alone. Its limits, workload and faults are unchanged.

**Unexplained.** In one of those runs the page failed to fetch `player.js`, and a second failed before it counted pictures. Chromium may abort requests when the test creates its network devices.

**Cost.** The tests take about 15 s longer.
