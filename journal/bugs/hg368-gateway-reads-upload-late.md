# HG368: An upload fails if the gateway waits over 20 s before it reads it

**Found by** an independent model tester. Behind a gateway that queued each upload for 25 s, a recording of 14 MB had not moved after 110 s and six uploads. It is a regression from the fix of [HG151](hg151-dead-connection-blocks-bucket.md): release 1.0.0 moves that recording.

**Cause.** `deadlineConnection` limits each write to 20 s, and cannot tell a peer that does not read yet from a dropped connection. `TCP_USER_TIMEOUT` has the same limit for a zero window.

**Open.** The untried fixes raise both limits, or double them with each attempt.

**Test.** `TestKnownBugHG368UploadFailsIfTheGatewayReadsItLate` covers the write deadline of one attempt, and neither the socket option nor the SDK's retries.
