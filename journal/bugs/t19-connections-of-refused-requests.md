# T19: `TestConcurrentRefusedTicketRequestsShareFewConnections` counted too many connections

**Found by** repeated runs on busy cores. It counted 17 connections instead of at most 16. With twelve copies on one core under the race detector, 225 of 538 runs failed.

**Cause.** `net/http` does not reuse a connection whose writing goroutine has not reported within 50 ms of the response (`maxWriteWaitBeforeConnReuse`).
That is the probable cause, and no trace confirmed it.

**Fix.** The test runs on virtual time over connections in memory, with the same 500 requests and the same limit. It now also requires that each request gets the refusal.
It fails if the client's limit is 17.

**The same in the gateway.** `TestForwardedTicketRequestsShareFewConnections` now runs unchanged in a bubble whose timers never fire.
With sixteen copies on one core under the race detector, it failed 25 of 64 runs before and none of 64 after.

**A fault of Go.** On several threads the client's new test crashed the race detector within 30 runs (golang/go#78156), so it uses one. It then passed 480 runs.

**Cost.** None.
