# WA163: After a rollback of etcd, a new waiting viewer was told that the match has ended

**Found by** an independent model tester, in 2 of 2 runs. A scheduled match was live, every node but the relay crashed, and the coordinator started on a disk from before the match's start.
A new `tuvalo watch --wait` then exited with "match final has ended before a frame arrived" when an encoder started the match again. A viewer that joined 3 s after that start played.

**Cause.** There are two, which were traced on real processes. A waiting viewer's ticket has the key of the schedule, for which the relay still holds the match of the first broadcast.
That match also subscribes to the restarted origins, which then report the first broadcast. `chooseStartKey` therefore gives the second one a key that is unrelated to the schedule's, which ends every waiting viewer.

**Attempts.** In each run, 12 viewers began to wait at intervals of 0.5 s after the coordinator's start. Without a change, all 12 were told that the match had ended. Neither attempt was kept.

1. The relay gave a viewer with the schedule's key a new match if the first broadcast had been silent for 2 s. That removed the first cause once the relay had a new snapshot, after about 3.5 s.
   All 12 still got the end in each of four runs, because of the second cause. Origins would have to separate the schedule from its broadcast too. A standby origin has no frames,
   so it would also separate them in a healthy match, and a relay with the schedule's route would miss the encoder's failover. That was read from the code, and not built.
2. The coordinator gave the schedule a new key as soon as an origin reported a broadcast of it, instead of at its start. The last 5 of the 12 viewers then played.
   But when the archive nodes returned 7 s after the coordinator and an encoder resumed the first broadcast, its 3 viewers had been told that it had ended. Without the change, all 3 stayed.
   While the archive nodes are down, the coordinator cannot know which of the two audiences is right.

**Fix.** Both attempts made a server guess which audience is right. The client need not guess: a waiting viewer that has had no frame holds no cursor, so it can follow its ID
to another match. It treats an End or `match_ended` from a relay as a reason to request a new ticket, with the usual backoff, and stops only if that request is refused.
The relay still gives such a viewer the first broadcast, which now costs it one ticket request.

**Tests.** `viewer_waiting_end.txt` runs in Go and JavaScript. `TestViewerWithoutAFrameFollowsItsIDFromAnEarlierMatch` gives a viewer on real processes the ticket of an ended match whose ID
is live again. They replace the expected failure, which showed the relay's choice and not the viewer's error. The rollback with 12 viewers was not run again.
