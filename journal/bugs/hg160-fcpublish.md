# HG160: `FCPublish` got no answer

**Found by** an independent model tester. An encoder that waited for it was disconnected after 10 s, without a log line.

**Cause.** The command was ignored.

**Fix.** It and `releaseStream` are answered. A client that sends `connect` and never publishes is logged as a warning.

**Test.** `TestAnnouncementsAreAnswered` failed before the fix. On real processes all 90 pictures are recorded.

**Cost.** None.
