# HG6: slow origins and archive nodes stopped saving without an alert

**Found.** It was a known issue of `3c65ee8`.

**Cause.** A link counted as healthy however far it was behind.

**Fix.** [Commit `55f3bb5` reports slow nodes and moves their matches](../decisions/slow-saving.md). Its alert is `TuvaloNodeSavesSlowly`.

**Test.** `TestOnlyALinkThatFallsBehindIsSlow` and `TestSlowNodesAreNamedAndGetNoNewMatch` pass.

**Rerun.** The scenarios `slow_origin` and `slow_archives` saved every frame, with p99 latencies of 1.6 s and 2.4 s.

**Cost.** None beyond those in the linked note.
