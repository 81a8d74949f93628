# LD106: A restarted encoder raced its own closed connection

**Found by** an independent model tester. After an outage of the coordinators, 29 of 48 matches disconnected their encoder, and 47 lacked accepted pictures.

**Cause.** Both connections asked for the grant, and the outage had used up the loser's `TakeoverTimeout`.

**Fix.** That timeout counts from the first `encoder_active`. On one node, the streams of a match ask in order, and a closed one then publishes its backlog at once.

**Test.** `TestOutageDoesNotUseUpTheTakeoverTimeout` and `TestStreamsOfAMatchRequestTheirGrantsInOrder`. On real processes 0 of 10 matches were refused or incomplete.

**Cost.** None known.

**What remains.** [LD321](ld321-closed-stream-on-another-node.md) is the same race between two nodes.
