# WA201: The loss record of a repaired frame prevents the seal of a gap

**Found by** a model that read the code. One node's copy of frame 5 was corrupted, and scrubbing repaired it. The match then ended with a gap from frame 16 to 20, which `SealGaps` did not name.
A returning node filled it, as in WA39. Without the corruption the gap was sealed and stayed.

**Cause.** A loss record stays after its frame is repaired, and `planLimits` names no gap of an epoch that has one.

**Why it is open.** No fix was attempted. Gap seals are permanent, so a wrong one would exclude saved frames for good. A fix must first show that no other frame of such an epoch can have been lost without a record.

**Test.** `TestKnownBugWA201RepairedFramePreventsTheSealOfAGap` (now `TestReturningNodeFillsNoDecidedGap`) was expected to fail. It stores the loss record directly.

## Outcome

[Ledgers](../decisions/ledger-procedure.md) fixed it. A decision treats a loss record as evidence for its own frames only.
`TestReturningNodeFillsNoDecidedGap` runs with and without the loss record.
