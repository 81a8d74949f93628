# WA120: A node that had left a match confirmed that it still existed

**Found by** an independent model tester, on the core. A relay was cut off with one holder of a match and a node from which the match had moved. With a signed URL
from before the move, it served the match 15 s after its confirmed deletion.

**Cause.** [The fix of WA24](wa24-deleted-match-in-partition.md) counted any two answers of the nodes that the URL names, but a deletion waits only for the current holders.

**Fix.** Only the voters of the latest replica set in the answers count. With fewer than two, the relay needs a coordinator.

**Test.** `TestNodeThatHasLeftAMatchDoesNotConfirmItsExistence`. It failed without the fix.

**Rerun.** `retired_node_vouches_for_deleted_match.py` failed before the fix, and passes.

**Cost.** Without coordinators, a URL from before a move is `unavailable` unless two of the nodes that it names still vote and answer.
