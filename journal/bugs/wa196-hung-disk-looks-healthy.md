# WA196: An archive node whose disk hung reported no disk error

**Found by** an independent model tester, on the operator's tools. `tuvalo status` said `disk_error`, but `tuvalo_archive_disk_error` was 0 and `/readyz` answered 200, so the critical alert did not fire.

**Cause.** Only the node's heartbeat checked for a commit that does not return.

**Fix.** The heartbeat, the metric and the readiness use one check.

**Test.** `TestOneStalledNodeDoesNotDelaySavingAndTwoStopIt` now checks the readiness, and failed before the fix. The tester's script also checks the metric, and passes.

**Cost.** A scrape during a sync of over 2 s fires the alert.
