# WA42: A live match's MP4 file and playlist stopped at a final gap

**Found by** an independent model tester, on the clients and connectors. The file had status 200 and 150 of about 1,035 saved frames.

**Cause.** The relay knew only the frame limit of the publisher's buffer, and served the frames before an open gap as a success.

**Fix.** A gap is also final once 72 MiB follow it. Until then, a file whose range continues after it is `unavailable`.

**Test.** `TestGapIsFinalOnceLaterFramesExceedTheResendBytes` (now `TestReturningNodeFillsNoListedGapOfALiveEpoch`) covers the first part, and `TestOpenGapMakesAMovieUnavailable` the second. The
second failed without the fix.

**Rerun.** The file has 1,030 of 1,030 frames, and the control passes.

**Cost.** A live match's whole MP4 file is `unavailable` during a backfill.
