# WA147, WA148, HG110: Three regressions of the keys of broadcasts

**Found by** an independent model tester, on [the fix of LD3](ld3-restored-schedule-key.md).

| ID | Symptom | Cause | Fix | Test that failed before |
|---|---|---|---|---|
| WA147 | After a schedule had been played twice, a rebuild gave its ID to the older recording for 13 of 24 IDs. | Both keys had the schedule's time, so their random parts decided. | The suffix has the time of the start. | `TestRebuildGivesTheIDToTheLatestBroadcast` |
| WA148 | A viewer who outlived the rollback got both broadcasts as one stream. | Their tickets have the same `incarnation`, so that waiting viewers stay. | Origins name the broadcast in StreamConfig, and both clients end at another. | `viewer_other_broadcast.txt`, `TestLiveStreamNamesItsBroadcast` |
| HG110 | A node of `3c65ee8` that was down at a schedule's start returned, and ended viewers of the live match. | Only live nodes counted as old. | A node counts with the release that it had when it was last heard. | `TestChooseStartKey`, whose case for such a node had expected the bug |

The tester also read that `checkSilentRelays` used the key without its mutex. It now gets the ID as an argument.

**Rerun.** The tester's three scripts pass on real processes, the last with a coordinator and with a relay.

**Limits.** A client of `3c65ee8` ignores the new field, as it ignored a reused key. A coordinator does not know the release of a node that has been down since before its own start.
