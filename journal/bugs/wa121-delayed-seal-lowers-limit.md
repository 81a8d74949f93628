# WA121: A delayed seal can withdraw replayed frames

**Found by** a model that read the code, and shown with real archive nodes in one process. Only one node has an epoch's last frames. One coordinator seals the epoch
without that node, and another with it. If the limits of the first arrive last, a replay that had 45 frames has 25. The withdrawn frames were never confirmed.

**Cause.** Each coordinator derives the epoch's length from its own answers, and nodes keep the lowest.

**Why it is not fixed.** Keeping the highest would add frames to a listed epoch instead, and keeping the first would let the nodes disagree.

**The attempt that failed.** The coordinators agreed on the limits by a round of Paxos on the archive nodes, with the ballot and the proposal in the manifest.
That removed the symptom above, at the cost of one more sync for each seal. It also showed that the bug needs no second coordinator. While the agreed limits
were delayed, the other two nodes got the third one's frames, as they do by repair. A relay listed segments through frame 40, and the limits then cut the list at frame 20.
The prototype was discarded, because it leaves that simpler case open.

A whole fix must also order the limits with repair and with every listing. A node would accept a proposal only while it holds no excluded frame, and relays
would omit the frames that a pending proposal excludes. Nodes and relays of `3c65ee8` do neither. That was not attempted.

**Tests.** `TestKnownBugWA121DelayedSealWithdrawsReplayedFrames` (now `TestDelayedDecisionWithdrawsNoFrame`) and `TestKnownBugWA121DelayedSealWithdrawsRepairedFrames` (now `TestDelayedDecisionWithdrawsNoFrame`) were expected to fail.

## Outcome

[Ledgers](../decisions/ledger-procedure.md) fixed it. A ledger gets one decision, by compare-and-swap, and fenced nodes do not count when a relay lists frames.
`TestDelayedDecisionWithdrawsNoFrame` runs both schedules.
