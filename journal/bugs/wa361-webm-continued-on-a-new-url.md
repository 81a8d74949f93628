# WA361: A WebM download that continued on a new ticket's URL was damaged

**Found by** an independent model tester. The first part came from the live match, and the rest from a URL that was signed after the end. Up to 15 of 300 pictures were missing.

**Cause.** The stream's last cluster had a size, so the appended blocks were outside any cluster. The finished file also ends a cluster with each segment, which the stream did not within a long GOP.

**Fix.** The stream's last cluster has the unknown size, and the others end with the listed segments.

**Rejected.** Honoring a range only with `If-Range` would stop ffmpeg from seeking. Omitting the stream's duration would cost every download of a live match its seek bar.

**Test.** `TestWebMStreamContinuesInTheFinishedFile` failed without the fix. The tester's script now gets 300 of 300 pictures.

**Cost.** A stream waits for a fresh listing. The continued file declares the duration of its first part.
