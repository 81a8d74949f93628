# LD44: An origin counted the votes of a removed archive node

**Found by** an independent model tester, on the core. An archive node and the origins were cut from the coordinators, and the operator removed that node.
Later the origin reached only it and one peer, and confirmed frames with their votes. `tuvalo end` sealed 180 of 750 saved frames as never saved.

**Cause.** A removed node cannot be fenced. Its peers stored the new replica set, but told an origin only when it started an epoch, which it does not on an open connection.

**Fix.** A node reports a changed set before its next vote. The origin ignores the votes of every node outside that set from then on, and follows the set.
A replacement proves absence only after both peers have stored the set, so every later quorum with the removed node reveals it.

**Test.** `TestIsolatedOriginCountsNoVoteOfARemovedNode`. It failed without the fix.

**Rerun.** `removed_node_still_votes.py` failed before the fix, and passes.

**Cost.** None measured. The protection needs upgraded archive nodes and origins.
