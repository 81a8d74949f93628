# LD16: a relay's abandoned requests ran later

Two independent model testers found this, one on the clients and one on the core.

**Symptom.** A relay was cut from one coordinator for a few seconds. Afterwards, deletions that a plain HTTP client had seen refused were
executed, and an old removal of `keep` undid a newer `keep`.

**Cause.** The relay repeats a slow request at the next coordinator. The kernel delivered the abandoned copy when the partition healed.

**Fix.** The fix of LD2 covers the reported cases, because the relay and the Go client share the code that adds `if_revision`. Two gaps remained.
That code did not recognize a path with a percent-encoded letter, and now decodes the path. Requests about nodes have no revision, and coordinators
of `3c65ee8` ignore it. The relay and the Go client therefore also reset an abandoned connection, so that the kernel discards the request.
A paused coordinator can still execute such a request late, because it has already received it.

**Tests.** `TestForwardedChangesHaveARevision` and `TestAbandonedRequestResetsItsConnection` failed without these two changes.
Both testers' scripts and their controls pass: none of 40 and none of 8 matches were deleted.

**Cost.** A forwarded change takes one more round trip, as in LD2.
