# WA202: A relay kept its listing after the loss of all disks

**Found by** a model that read the code. A relay had listed four segments of a live match when all three archive nodes got empty disks. It kept listing them, also once the match was interrupted,
and answered `unavailable` for the MP4 file. A new relay listed a lost segment and answered `data_loss`. The frame stream reported `data_loss` on both.

**Cause.** `chooseListing` never shortens the listing of an unfinished match, and the listing of the loss has fewer segments.

**Fix.** That rule keeps a playlist intact while nodes are away, so it stays. A new listing now replaces the old one if it knows of the loss of a frame that the old one lists.
The simpler condition, any lost frame, would have let a lagging node shorten every later playlist of a match that had once lost a frame.

**Test.** `TestLossOfAllDisksReplacesTheListingOfARelay`. It failed without the fix.
