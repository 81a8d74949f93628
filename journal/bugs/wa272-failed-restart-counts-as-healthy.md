# WA272: A relay that failed to restart counted as healthy, so an upgrade stopped them all

**Found by** an independent model tester.

**Cause.** A relay that gets SIGTERM is `stopped`, which is healthy so that relays can be scaled down. The upgrade waited only for a healthy cluster.

**Fix.** The step now waits until that node is `ready` with the new version. A node cannot tell a restart from a removal, and showing `stopped` only after `tuvalo drain` would degrade every cluster that scales by signals.

**Test.** None. The script follows the former step, so it still fails, and it was not adapted.
