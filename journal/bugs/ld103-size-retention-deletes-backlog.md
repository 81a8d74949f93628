# LD103: `--retention-mib` deleted recordings that waited for the bucket

**Found by** an independent model tester, as a contradiction in the manual.

**Symptom.** During an outage or with a full bucket, the backlog exceeded the limit, and its oldest recordings were deleted.

**Cause.** Retention by size did not know of the bucket.

**Fix.** It deletes no recording that will move. It deletes no other while the status has a problem of the store or a move is ten minutes overdue, because the backlog counts toward the size.

**Rejected.** Subtracting the bytes of the backlog would be exact, but each audit would read every waiting match. Treating them as kept would let an outage delete all interrupted matches.

**Tests.** `TestSizeLimitDeletesNoRecordingThatWaitsToMove` and `TestSizeLimitWaitsForOverdueMoves`.

**Cost.** A long outage fills the disks, and a full node stops saving and reports that.
