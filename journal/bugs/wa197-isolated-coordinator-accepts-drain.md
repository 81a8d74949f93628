# WA197: A coordinator that was cut off confirmed a drain, which stopped the node when the partition ended

**Found by** an independent model tester, on the operator's tools.

**Cause.** A coordinator that hears nobody expires no node, and the request checked only that the node was live.

**Fix.** It answers `unavailable` for a node that it has not heard for 3 s, so the client asks the next coordinator.

**Test.** `TestIsolatedRegistryRefusesADrain` failed before the fix. The tester's script passes.

**Not changed.** A drain takes effect at the node's next heartbeat, so a partition that begins between two heartbeats still delays it. `tuvalo drain` waits for the exit.
