# WA202 (open): A relay keeps its listing after the loss of all disks

**Found by** a model that read the code. A relay had listed four segments of a live match when all three archive nodes got empty disks. It kept listing them, also once the match was interrupted,
and answered `unavailable` for the MP4 file. A new relay listed a lost segment and answered `data_loss`. The frame stream reported `data_loss` on both.

**Cause.** `chooseListing` never shortens the listing of an unfinished match, and the listing of the loss has fewer segments.

**Why it is open.** No fix was attempted. That rule keeps a playlist intact while nodes are away, and a live playlist may only grow.

**Test.** `TestKnownBugWA202RelayKeepsItsListingAfterTheLossOfAllDisks` is expected to fail.
