# LD100: a restore hid a moved recording, and retention then erased it

**Found by** an independent model tester.

**Symptom.** A new cluster on an old bucket restored a backup in which a match was still live. The match then replayed 0 of 150 frames. With `--retention-age`, its kept frames were deleted from the bucket.

**Cause.** An import asked the bucket only if an archive node had a tombstone, and empty nodes have none. Retention deleted from both tiers by the record in etcd alone.

**Fix.** Every import and restore that would create a record asks the bucket, also for the broadcasts of a schedule, and obeys its record or its tombstone. Retention on the nodes asks it too, and replaces a record that hides a recording. See [the decision](../decisions/bucket-answers.md).

**Tests.** `TestRestoreOnANewClusterHidesNoMovedMatchAndReturnsNoDeletedOne`, `TestExpiryCheckReplacesARecordThatHidesAKeptRecording` and `TestKeptRecordingIsReplayableOrUnavailableInAnyOrderOfFaults`.

**Cost.** One read of etcd and up to four requests to the bucket for each such record, 32 at a time. A restore of missing records and all retention wait during an outage.
