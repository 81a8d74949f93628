# HG5: an origin whose records did not reach the archive reported nothing

**Found.** By an independent model tester, on the archive. Behind a path MTU black hole, 151 of 900 frames were saved, without a
`save_error` or a move to the standby.

**Cause.** A link counted as healthy for as long as receipts arrived, even empty ones.

**Fix.** A node that answers no pending record for 2 s is unavailable, which the publisher is told. After 8 s the origin replaces
the connection, unless the node reports a stalled disk. A shorter timeout would keep a large frame from ever crossing a slow link.

**Test.** `TestLinkWithoutVerdictsIsReportedAndReplaced` failed before the fix.

**Rerun.** `storage/stalled_archive_link_reports_no_error.py` and its control reported the error, and saved 900 of 900 frames.

**Cost.** None is known.
