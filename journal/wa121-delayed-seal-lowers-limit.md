# WA121 (open): A delayed seal can withdraw replayed frames

**Found by** a model that read the code, and shown with real archive nodes in one process. Only one node has an epoch's last frames. One coordinator seals the epoch
without that node, and another with it. If the limits of the first arrive last, a replay that had 45 frames has 25. The withdrawn frames were never confirmed.

**Cause.** Each coordinator derives the epoch's length from its own answers, and nodes keep the lowest.

**Why it is not fixed.** Keeping the highest would add frames to a listed epoch instead, and keeping the first would let the nodes disagree. The coordinators must agree on one length
before they send it. That was not attempted.

**Test.** `TestKnownBugWA121DelayedSealWithdrawsReplayedFrames` is expected to fail.
