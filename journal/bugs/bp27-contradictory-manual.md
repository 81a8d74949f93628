# BP27: The manual contradicted itself in 14 places

**Found by** a model that listed the promises of `3c65ee8`.

**Cause.** Overviews stated a rule without the conditions that the reference pages gave, and some pages were not updated with the code.

**Fix.** Where the code breaks a promise, the promise stays, and the README lists the bug.

| | Subject | Resolution |
|---|---|---|
| X1 | A match that starts without archive nodes | It is saved once they are ready. [The rewrite of the manual](../decisions/manual.md) had removed the other claim. |
| X2 | Saving without a coordinator after that | [The code now keeps the promise](bp11-reconnection-after-adoption.md). |
| X3 | What a new encoder needs | The guarantee links to the exact rule. The need for a third node is the open bug [HG29](hg29-restart-without-third-node.md). |
| X4 | Failover in a connection's first 4 s | [The code was changed](../decisions/joiner-failover.md). Two exceptions about the standby had entered the guarantee since. They are the open bugs BP3 and BP28 instead. |
| X5 | The memory of slow viewers | They keep no frame in the ring buffer, and their socket buffers are bounded. |
| X6 | Tokens in URLs | A link's fragment is not part of a request. |
| X7 | Proxies before relays | They may carry pages, the API and replays, but no live video. |
| X8, X9 | The `publish` scope | The table of scopes now says that it reads a description and cancels a schedule. |
| X10 | Clocks | The rewrite had dropped the promise. It is back, beside the two uses of clocks: a new epoch's timestamps, and retention by age. |
| X11 | A new viewer's first keyframe | The protocol now says that the cached one can be too old. |
| X12 | When a deletion is permanent | [It is confirmed once two nodes have stored it](wa26-single-tombstone.md), and a restore of the records does not undo it. |
| X13 | Unrecorded matches | The README now says that archive nodes store the matches. A cluster without any delivers only live video. |
| X14 | A restart of `tuvalo up` | The one failure is attributed to [another cluster on the same port](../decisions/cluster-identity.md), which is fixed. That run kept no logs. |

The architecture also still said that a match gets no third origin, [which has changed](hg38-replacement-origin.md). The results of the peak omitted
their commits, and its runs on `8af61b8` and `3c65ee8`. The nginx example's 502 came from its TLS version, and had been fixed.

**Test.** `TestNginxExampleCachesReplays` runs that example. Tests check the manual's links and flags, but none can check that two sentences agree.

**Cost.** None.
