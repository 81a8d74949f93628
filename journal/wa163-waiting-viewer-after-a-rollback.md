# WA163 (open): After a rollback of etcd, a new waiting viewer is told that the match has ended

**Found by** an independent model tester, in 2 of 2 runs. A scheduled match was live, every node but the relay crashed, and the coordinator started on a disk from before the match's start.
A new `tuvalo watch --wait` then exited with "match final has ended before a frame arrived" when an encoder started the match again. A viewer that joined 3 s after that start played.

**Cause.** It was read from the code, and not traced on processes. A waiting viewer's ticket has the key of the schedule, for which the relay still holds the match of the first broadcast.
The second broadcast gets another match, and the first one ends.

**Why it is open.** No fix was attempted. The relay cannot tell this viewer from one that got its ticket just before the first start, and must get the first broadcast.

**Test.** `TestKnownBugWA163NewWaitingViewerGetsTheMatchOfAnEarlierBroadcast` is an expected failure. It shows the relay's choice of the match, and not the viewer's error.
