# An unused grant at a cluster's first start read as a loss

An independent model tester found it, on the archive. An encoder got a grant while the cluster started and sent nothing. The recording of the next encoder failed with `data_loss`.

**Cause.** The new nodes listed their matches after the grant, so they took the match for older than their disks.

**Fix.** A first grant answers `unavailable` while two of its archive nodes are live and have yet to list their matches.

**Test.** `TestFirstGrantWaitsUntilItsArchiveNodesHaveListedTheirMatches` (now `TestFirstLedgerWaitsUntilItsArchiveNodesHaveListedTheirMatches`).

**Rerun.** The script showed the bug before the fix. It and its control pass after it.

**Cost.** New matches wait for that list, and for at most 10 s for nodes that are still opening their stores.
