# LD27: `remove-node` counted copies on nodes that it had just removed

**Found by** an independent model tester, on the operator's tools. Three archive nodes were being decommissioned, and were removed one after the
other without `--accept-data-loss`. All three removals succeeded, and up to 360 of 360 saved frames were gone.

**Cause.** A removed node that still runs keeps answering, and stays a holder until the next audit. The check counted its copy. It also ran outside the
transaction, so concurrent removals could each count the other's node.

**Fix.** The check asks no removed node. The removal commits only if the set of removed nodes is still the one that the check used, and is otherwise checked again.

**Test.** `TestRemovalCountsNoCopyOnARemovedNode` fails without the fix, for consecutive and for concurrent requests. The tester's script and its control pass.

**Cost.** Concurrent removals repeat their checks.
