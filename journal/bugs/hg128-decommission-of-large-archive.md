# HG128: `tuvalo decommission` failed at its last step on a large archive

**Found by** an independent model tester, with 14,000 matches.

**Symptom.** The command stopped the node, and then failed with `unavailable`, because that node refused a connection.

**Cause.** The removal's check asked the node, which still counted as live. The command retried for 7 s from its start, and the check had taken longer.

**Fix.** The 7 s count from the first `unavailable`, so at least one more check follows.

**Test.** `TestRemovalIsRetriedAfterASlowCheck` fails without the fix. The run with 14,000 matches was not repeated.

**Cost.** A removal that stays unavailable takes one more check to fail.
