# WA147: A rebuild gave a schedule's ID to its older recording

**Found by** an independent model tester, on [the fix of LD3](ld3-restored-schedule-key.md). After a schedule had been played twice, a rebuild gave its ID to the older recording for 13 of 24 IDs.

**Cause.** Both keys had the schedule's time, so their random parts decided.

**Fix.** The suffix has the time of the start.

**Test.** `TestRebuildGivesTheIDToTheLatestBroadcast` failed before the fix.

**Rerun.** The tester's script passes on real processes. The tester also read that `checkSilentRelays` used the key without its mutex. It now gets the ID as an argument.
