# WA369: An ingest node that could take no stream passed `/readyz`

**Found by** an independent model tester. A node that was cut off answered 200 after 20 s, and accepted a stream that never became a match. So did a full node, which refused the stream although its peer was idle.

**Cause.** The check only asked whether the node's view had a coordinator, which stays true after the first heartbeat.

**Fix.** `/readyz` of `--health-listen` also fails while no coordinator accepts the node's heartbeats, and at `--max-streams`.

**Test.** `TestNodeThatIsCutOffOrFullAsksForNoEncoders`.

**Cost.** While all coordinators are down, all ingest nodes fail the check. A load balancer that closes the connections of such a node would disconnect running encoders, so the manual says to keep them.
