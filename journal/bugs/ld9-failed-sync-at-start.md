# A failed sync at start dropped a segment

An independent model tester found it, on the archive. One `fdatasync` failed at the start of two nodes. The replay had 90 of 300 confirmed frames, although the segments were intact.

**Cause.** The start skipped the segment, the next checkpoint passed it, and scrubs read only indexed segments.

**Fix.** A start reads such a segment anyway, and copies its records to a new one. A segment that it cannot read enters the index so that scrubs retry it,
and stays while a match lacks frames. Segments that an earlier release skipped are recovered.

**Test.** `TestFailedSyncAtStartLosesNoFrame`, `TestSegmentThatWasUnreadableAtStartIsReadAgain` and `TestSegmentThatTheIndexHasSkippedIsRecovered`.

**Rerun.** The script showed the bug before the fix. It and its control pass after it.

**Cost.** Such a start copies up to 128 MiB for each affected segment.
