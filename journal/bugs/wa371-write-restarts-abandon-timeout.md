# WA371: Each write of a match's record restarted its abandon timeout

**Found by** an independent model tester.

**Cause.** Idle times were keyed by the cached record, which each write replaces. An archive node that restarted every 10 s kept a dead match live.

**Fix.** They are keyed by match and epoch.

**Test.** `TestWriteOfARecordKeepsItsIdleTime`. The tester's script passes.
