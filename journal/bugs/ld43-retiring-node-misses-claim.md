# LD43: A retiring node missed a new disk's claim

**Found by** an independent model tester, on the core. During a decommission, another archive node got a second process with an empty disk. An isolated origin confirmed
frames with the votes of the first process and the retiring node. `tuvalo end` sealed 188 of 816 saved frames as never saved.

**Cause.** A new disk stored its [claim](ld18-duplicate-archive-id.md) only on the other voters, but a retiring node votes until its replacement can.

**Fix.** Retiring nodes store the claim too. They get a manifest without a replica set, because the new set would end their votes.

**Test.** `TestNewDiskStoresItsClaimOnARetiringNode` (now `TestRetiringNodeCompletesNoQuorumWithAReplacedProcess`). It failed without the fix.

**Rerun.** `retiring_node_misses_disk_claim.py` failed before the fix, and passes.

**Cost.** The new disk also waits for a write on each retiring node, whose answer it already needed. `3c65ee8` ignores such a manifest.
