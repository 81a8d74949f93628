# T1: Repeated runs of the real-time tests

One passing run of CI shows little about a test that fails once in 50 runs. After the fixes of
[the public link](t1-public-link.md) and [the card order](t1-card-order.md), tests were repeated from fresh clones with `CI=true`.
Each ran in its own process and network namespace, and as many ran at once as kept eight cores about 60 to 80% busy.
Most tests other than the browser's ran both with and without the race detector. The test of the Markdown indexes is left out, because new journal files were not indexed yet.

| Commit | Tests | Runs | Failures |
|---|---|---|---|
| `a75a09b` | The end-to-end tests that are new since `3c65ee8`, and all scenarios | 207 | 0 |
| `69a23ef` | Whole packages, except `e2e` and the simulation | 271 | 0 |
| `7686877` | The end-to-end tests, about once each | 239 | 1 |
| `7686877` | The tests that are new since `55f3bb5`, about seven times each | 513 | 0 |
| `7686877` | All scenarios | 99 | 0 |
| `92f9b61` | The tests that are new since `7686877`, all scenarios and the two browser tests that CI refused, about six times each | 460 | 0 |

In total, each scenario passed 18 to 33 runs, the whole of `TestBrowserSite` 10, and the whole of `TestBrowserReplayPages` 11. Most
other tests ran fewer than 20 times. These counts cannot exclude a failure as rare as that of the public link, which was 5 in 294.

**`network_faults`** had failed once on two shared cores. It passed 33 of 33 runs here, none of them on two cores, so that failure's cause is not established.
[continuous-integration.md](../decisions/continuous-integration.md#failures-now-and-then) records that it fails when its nodes wait for a core.

**The one failure** came from the method. `TestBrowserPlaysAndSeeksHLSAndMP4` failed in 19 of 19 runs in a namespace that had only the loopback device.
hls.js takes a failed request for its own lack of a network if `navigator.onLine` is false, which probably kept it on the killed relay.
With a second device in the namespace, the test passed 3 of 3 runs. It also passed in a whole run of CI.
