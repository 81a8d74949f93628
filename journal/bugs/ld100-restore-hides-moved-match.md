# LD100: a restore hid a moved recording, and retention then erased it

**Found by** an independent model tester.

**Symptom.** A new cluster on an old bucket restored a backup in which a match was still live. The match then replayed 0 of 150 frames. With `--retention-age`, its kept frames were deleted from the bucket.

**Cause.** An import asked the bucket only if an archive node had a tombstone, and empty nodes have none. Retention deleted from both tiers by the record in etcd alone.

**Fix.** Every import and restore that would create a record asks the bucket, also for the broadcasts of a schedule, and obeys its record or its tombstone. Retention on the nodes asks it too, and replaces a record that hides a recording. See [the decision](../decisions/bucket-answers.md).

**Tests.** `TestRestoreOnANewClusterHidesNoMovedMatchAndReturnsNoDeletedOne`, `TestExpiryCheckReplacesARecordThatHidesAKeptRecording` and `TestKeptRecordingIsReplayableOrUnavailableInAnyOrderOfFaults`.

**Cost.** One read of etcd and up to four requests to the bucket for each such record, 32 at a time. A restore of missing records and all retention wait during an outage.

**The first fix broke restores with a distant store.** A second independent model tester restored 1,000 schedules with a round trip of 250 ms. Each command failed after 17 s and restored nothing,
because a request had 500 records, whose lookups all precede the first write and outlasted the client's timeout of 15 s. A request now has 64 records. A lookup has its own timeout of 3 s,
so they fit at any latency that a lookup tolerates. `TestRestoreFitsTheLookupsOfEachRequestIntoItsTimeout` failed with 500. In the tester's script, one command now restores all 1,000 in 40 s.

**The first fix also forgot another directory's answer.** The same tester restored video without `object-directory`. The outdated copies of a moved match stayed on the nodes, and the first import during any later outage
confirmed them, which hid the kept recording for good. An import that finds such copies now stores the ID's hash, so an outage only reserves the ID. `TestOutageAfterARestoreOfVideoHidesNoRecordingOfAnotherDirectory` failed without it.
WA303 remains, in which the bucket fails during the first import.
