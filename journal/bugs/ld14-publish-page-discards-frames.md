# LD14: /publish discarded unsaved frames

**Found by** an earlier model trial. "End match" during an outage lost 193 frames, and a later broadcast said that all were saved.

**Cause.** `finish()` closed the publisher after 30 s.

**Fix.** [Earlier work](../decisions/browser-publisher-end.md) made the publisher keep its frames, and the page wait and report its own counters.

**Test.** `TestBrowserPublishPage` ends a match while every archive node is down.

**Rerun.** There is no script. The test passes; it was not run against the old code.

**Cost.** None known.
