# T14: the distant browser's failover test lost frames in CI

**Found by** CI, once. `TestDistantBrowserDrawsEveryFrameThroughRelayKillAndPause` missed 36 frames, and its oldest picture had an age of 1.82 s instead of the usual 1.15.

**Cause.** The test's probe copied and hashed every picture on the page's thread. That took 6 ms, in addition to the 9 ms that Chromium needs to draw a picture without a GPU.
A player acknowledges frames only as fast as its page takes them, so the relay sees a slow page as a slow link. Only a link with 1.5 times the stream's rate is promised every frame,
which allows a page 22 ms per picture.

A trace of the sockets and the drawings reproduced the loss and that age on busy cores. In those traces the relay reported a link rate below the stream's and shed frames, or the page discarded late pictures.
The log of CI has no such trace, but that machine was slow: the simulation, which runs alone, took 1.6 times as long as in the next run.

**Fix.** A worker copies and hashes the pictures, for all browser tests. Chromium no longer preloads the address bar's pages, which took about 2 s of CPU time per start.
The tests log the mean time of a drawing. The limits, workload and faults are unchanged. For a short time the test ran alone, which was less strict and is undone.

| Copies on 8 cores | Time of the page per picture, before / after | Runs that lost frames, before / after |
|---|---|---|
| 4 | 15 to 16 ms / 11 to 13 ms | 0 of 8 / 0 of 8 |
| 10 | 25 to 50 ms / 19 to 31 ms | 18 of 20 / 12 of 20 |

The tests' budget of cores allows 1.6 copies on 8 cores. No run with less than 22 ms per picture lost a frame.

## A drawing time that does not depend on the host

The test still failed on a host that drew at half the usual speed, because its page was then no fast viewer. Nearly all of that time is Chromium's drawing of a 720p picture without a GPU.
The test never checked the canvas: it checks the pictures that the player passes to `drawImage`. In this test alone, the probe now replaces that call with a wait of 9 ms on the page's thread,
where the call took 7 to 9 ms on an idle host. The stream, link, faults and assertions are unchanged, and the other browser tests still draw.

| Case | Runs that failed, before / after |
|---|---|
| 4 copies on 4 cores, which is five times the budget | 3 of 8 / 0 of 8 |
| 5 copies on 4 cores | 5 of 5 / 1 of 10 |
| A player that discards the pictures of a burst | 2 of 2 / 2 of 2 |
| A player that waits 1.3 s for a silent relay | 2 of 2 / 2 of 2 |
| A player that never warms up its standby | 0 of 2 / 0 of 2, with a highest age of 1.62 s in both |

## A failed fetch of `player.js`

`ShapePorts` creates two TUN devices, and the kernel gave each a link-local IPv6 address. Chromium takes that for a change of network.
A pending HTTP/2 request failed in 4 of 4 runs, and in none once the devices got no address. `TestShapePortsAddsNoInterfaceAddress` shows the fix.
