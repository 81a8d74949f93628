# WA39: A returning node changed a finished recording

**Found by** a model that read the journal. A node that returned with unacknowledged frames filled a gap, which changed segment names and
the MP4 file.

**Cause.** Nothing recorded that a gap was final.

**Fix.** A seal now names the gaps of its epochs, except in epochs with a loss record. When a coordinator records the End of a match with
gaps, it first seals the epoch and then names them, so no such frame can still be acknowledged. A relay needs two answers where it can get
them, because the returning node lacks that seal.

**Test.** `TestReturningNodeFillsNoGapOfAFinishedMatch`. It failed without the fix.

**Rerun.** There is no script. The test uses real archive nodes in one process.

**Cost.** The seal record uses its reference field, which `3c65ee8` ignores. Each end costs one more query.

The audit [now seals](wa82-epoch-never-sealed.md) the gaps of matches that an earlier release finished, or whose End lacked a quorum.

**What remains.** A node that has missed the seal, and alone is reachable, serves its unacknowledged frames. No fix is possible while one complete copy
is enough for a replay: that node has the same records as in an execution in which those frames were saved. A node that returns before the audit's seal can also
still fill the gap. Refusing replays until then would make a finished match depend on the coordinators.
`TestKnownBugWA39ReturningNodeFillsAnUnsealedGap` (now `TestReturningNodeFillsNoDecidedGap`) was expected to fail.

## Outcome

[Ledgers](../decisions/ledger-procedure.md) fixed what remained. A playlist or file with a gap is complete only after the decision, and a replay from one node needs the coordinators' record.
`TestReturningNodeFillsNoDecidedGap` replaces the expected failure.
