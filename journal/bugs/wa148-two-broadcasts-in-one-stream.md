# WA148: A viewer got two broadcasts as one stream

**Found by** an independent model tester, on [the fix of LD3](ld3-restored-schedule-key.md). A viewer who outlived the rollback got both broadcasts as one stream.

**Cause.** Their tickets have the same `incarnation`, so that waiting viewers stay.

**Fix.** Origins name the broadcast in StreamConfig, and both clients end at another.

**Test.** `viewer_other_broadcast.txt` and `TestLiveStreamNamesItsBroadcast` failed before the fix.

**Rerun.** The tester's script passes on real processes.

**Limit.** A client of `3c65ee8` ignores the new field, as it ignored a reused key.
