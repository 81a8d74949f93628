# BP39: A slow token function delayed a failover

**Found by** an independent model tester, as a lead. A token refresh that timed out froze a viewer for 6 s.

**Cause.** Each ticket request waited for a new token, although the old one could be valid. In Go that wait had no limit. After a failed
refresh of an expired token, the browser waited 30 s. The original run was not repeated, so these causes come from the code.

**Fix.** Both viewers wait 250 ms and then use the previous token, whose refusal is not final. Go cancels a renewal after 10 s, and the
browser retries with a backoff from 1 s.

**Test.** `TestTicketRequestDoesNotWaitForTheTokenSource`, with `web/test/live-source.test.js`. It failed without the fix.

**Rerun.** There is no script.

**Cost.** A Go viewer's token source must answer a renewal within 10 s.
