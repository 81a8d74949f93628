# A grown cluster refused the grant of its own running match

An independent model tester found it, on origins and node identity. A cluster without credentials or `--cluster-id` grew from one coordinator to three, and lost the first one's disk. After restarts of the coordinators and origins, 0 of 240 frames were saved.

**Cause.** A coordinator stored only its own identities. Those that it learned from the others stayed in memory, so only one disk had the identity in the match's grant.

**Fix.** A coordinator also stores each identity that it learns. At a start it still ignores those that share no address with its `--coordinators`.

**Test.** `TestCoordinatorKeepsLearnedIdentitiesAfterARestart`.

**Rerun.** The script and its control pass after the fix.

**Cost.** Each learned identity takes one synchronous write. If that fails, the coordinator logs an error and keeps the identity only in memory.
