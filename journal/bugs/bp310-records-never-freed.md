# BP310: The records of a match were never freed

**Found by** an independent model tester. After 892 epochs of three small frames, each node kept 104 MiB, also after all matches were deleted.

**Cause.** Each change of a match writes its whole record, so the bytes grow with the square of its epochs. Only frames counted as deleted, so no compaction became due.

**Fix.** The index notes the bytes of each match's other records by segment, and counts them at its deletion. A version of the record above 4 KiB counts as soon as a later one
exists, and a compaction replaces all such versions in its segment by their merge. Smaller ones stay, so that ordinary matches cause no further compaction.

**Test.** `TestRecordsOfManyEpochsTakeBoundedSpaceUntilTheirDeletion`. Without the fix, 300 epochs kept 2.8 MB before and after the deletion. With it they keep under 0.5 MB, and then under 1 kB.

**Cost.** One further key in the index for each match. The bytes that are written still grow with the square of the epochs. Records that 1.0.0 has indexed count only after a rebuild of the index.
