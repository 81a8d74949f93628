# WA253: Read errors of two seconds reported an intact match as lost

**Found by** an independent model tester. All three nodes got EIO during one replay. The match then had `data_loss` until the next scrub, and the manual advised deleting it.

**Cause.** A read, a scrub and a compaction each forgot a frame at the first EIO, as they do for a wrong checksum. Only a scrub read it again.

**Fix.** All three report the error to `readerrors.go`. The node keeps claiming the frames, so a reader tries another node or gets `unavailable`.
One byte of the failing block is read again with a backoff. After two minutes of errors the segment is quarantined as before. The retries continue, and the
frames return as soon as one succeeds.

**Rejected.** Forgetting at once and retrying would let peers repair sooner, but the loss record spreads to them, and the answer would be wrong meanwhile.

**Tests.** `TestReadErrorIsNoLossUntilRetriesHaveFailed` and `TestSummaryNamesExactlyTheReadableFrames` failed without the fix. The earlier tests of bad blocks run with a timeout that has already passed.
In the tester's script, the replay is `unavailable` during the errors, and has all 300 frames afterwards.

**Cost.** The repair of an unreadable block starts two minutes later. Errors on all holders for longer than that still read as `data_loss` until they end.

**What remains.** A second independent model tester restarted all nodes after 135 s of read errors. The retries exist only in memory, so the intact frames stay lost until a scrub reads their segments, which starts after ten minutes.
A fix must store the IDs of those segments in the index, and was not built. `TestKnownBugWA253RestartEndsTheRetriesOfAReadError` shows it.
