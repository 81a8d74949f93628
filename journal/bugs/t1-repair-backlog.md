# T1: `TestBacklogCountsAMatchWhileItIsCopied` saw a backlog of 0

**Found by** one test run, whose log was not kept. The test assigns a match to an archive node whose syncs stall, and the node's
repair backlog stayed 0 for 30 s.

**Cause.** The failure did not repeat in 240 earlier runs, nor in 200 on two busy cores, so its cause is not proven. Reading the code
gave one way to it, which is a product bug. A repair round counted a match only if a peer's answer named a frame that the node lacked.
If the holders did not answer within 2 s, the round counted nothing and went on to store the manifest. The sweep would have counted
the match at its end, but it was waiting for that sync. An operator would have seen a backlog of 0 during such a sweep, on a node without the frames.

**Fix.** A round also counts a match at once if one of its holders did not answer.

**Test.** `TestBacklogCountsAMatchWhoseHoldersDoNotAnswer` is the same test with the holders stopped. Before the fix it failed with the same message.

**Cost.** None.
