# LD16: a relay's abandoned requests ran later

Two independent model testers found this, one on the clients and one on the core.

**Symptom.** A relay was cut from one coordinator for a few seconds. Afterwards, deletions that a plain HTTP client had seen refused were
executed, and an old removal of `keep` undid a newer `keep`.

**Cause.** The relay repeats a slow request at the next coordinator. The kernel delivered the abandoned copy when the partition healed.

**Fix.** The fix of LD2 covers the reported cases, because the relay and the Go client share the code that adds `if_revision`. Two gaps remained.
That code did not recognize a path with a percent-encoded letter, and now decodes the path. Requests about nodes have no revision, and coordinators
of `3c65ee8` ignore it. The relay and the Go client therefore also reset an abandoned connection, so that the kernel discards the request.

**Tests.** `TestForwardedChangesHaveARevision` and `TestAbandonedRequestResetsItsConnection` failed without these two changes.
Both testers' scripts and their controls pass: none of 40 and none of 8 matches were deleted.

**Cost.** A forwarded change takes one more round trip, as in LD2.

## Requests about nodes at a paused coordinator

A paused coordinator has already received the request, so a reset does not stop it. With real processes, a drain that its client had
abandoned stopped the node in 4 of 4 pauses.

**Fix.** Requests about nodes now take `if_revision` too, and the Go client, the commands and relays send it. A drain must work without a quorum,
so its revision is the node's process. That of a decommission or removal is a random value in the node's record, which each such request replaces, also when it is
refused. A coordinator also asks the kernel for the state of the connection before it executes any change, which covers [clients without the parameter](ld2-late-requests.md#requests-without-a-revision).

**Tests.** `TestLateCopyOfANodeRequestChangesNothing` replaces the expected failure, and fails for all three requests without the revision.
The drain then ran in 0 of 4 pauses.

**Cost.** These requests take one more round trip, a refusal takes one write, and node records have the field `change_id`.
