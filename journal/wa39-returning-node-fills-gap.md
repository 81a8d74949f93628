# WA39: A returning node changed a finished recording

**Found by** a model that read the journal. A node that returned with unacknowledged frames filled a gap, which changed segment names and
the MP4 file.

**Cause.** Nothing recorded that a gap was final.

**Fix.** A seal now names the gaps of its epochs, except in epochs with a loss record. When a coordinator records the End of a match with
gaps, it first seals the epoch and then names them, so no such frame can still be acknowledged. A relay needs two answers where it can get
them, because the returning node lacks that seal.

**Test.** `TestReturningNodeFillsNoGapOfAFinishedMatch`. It failed without the fix.

**Rerun.** There is no script. The test uses real archive nodes in one process.

**Cost.** The seal record uses its reference field, which `3c65ee8` ignores. Each end costs one more query. Gaps stay unsealed in matches
that an earlier release finished, and if no quorum can prove absence when the End is recorded. A node that alone is reachable still serves
its unacknowledged frames.
