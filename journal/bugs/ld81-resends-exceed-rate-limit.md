# LD81: Resent frames exceeded the rate limit, and the publisher lost its buffer

**Found.** By an independent model tester, on the core. Two archive nodes were down for 160 s, and three or four pauses of 0.6 s
moved the publisher between its origins. It exited with `rate_limited`, and lost about 4,950 unsaved frames.

**Cause.** Pause closes the origin's writer, so after each Activate the origin asks for the whole backlog again. A connection had a burst of
one resend buffer for backfill, and one for live frames, however often the origin needed a frame. Publishers treat `rate_limited` as final.

**Fix.** Each limiter notes whether its current burst paid for a resent frame. That is a live frame whose sequence is not the highest so far,
or such a backfilled frame that is not below the origin's missing range. So it also covers backfill that the origin dropped for lack of room.
An exhausted burst with a resent frame is renewed. After eight renewals the origin answers `unavailable`, and the publisher connects again.
A burst of new frames alone, or of backfill below the missing range, still ends in `rate_limited`. Only the origin changes, so the fix
also serves publishers of `3c65ee8` and the browser's.

Withholding the missing range was rejected. It does not stop backfill that is in flight or resent live frames, and it would delay saving.

**Test.** `TestResentBuffersAreAcceptedUntilARetryableLimit` and `TestExcessOfNewFramesIsRateLimitedWithAndWithoutAResend` fail without the renewal.
`TestBackfillOfFramesThatTheOriginHasIsRateLimited` checks the remaining limit.

**Rerun.** In `3-resends_exceed_rate_limit.py` the publisher survived all nine pauses.

**Cost.** A faulty publisher that repeats frames can send nine bursts per limiter on one connection instead of one, and then gets a retryable error.
It could already get a new burst by connecting again.
Another independent model tester showed that repeating the start of one frame per burst suffices for those nine, and that the bound holds.
