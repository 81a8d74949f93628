# HG127: `tuvalo remove-node` failed right after `tuvalo drain`

**Found by** an independent model tester, on real processes.

**Symptom.** After "Drained", the removal failed with `bad_request`, because the node was live.

**Cause.** The drain ends when the node announces its exit. The other coordinators' views list it as live for another heartbeat.

**Fix.** The refusal is `unavailable` for a node that drains or has announced its exit. The command retries that.

**Test.** `TestRemovalOfADrainingNodeIsRetryable` fails without the fix.

**Cost.** The command takes 7 s to fail for a node that keeps draining.
