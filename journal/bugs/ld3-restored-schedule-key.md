# LD3: two broadcasts shared the key of a restored schedule

## Finding

Two independent model testers, on the archive and the operator's procedures, restored a schedule that had been played on nodes that were
down, and published it again. The frames mixed, or the first recording disappeared.

## Cause

The key is chosen at scheduling and survived the restore, and the import united copies without comparing nonces. An earlier fix changed the
key only if the coordinator knew of two uncompared nodes. That missed nodes that the backup did not name, and its list of nodes lagged
behind a restore at another coordinator.

## Fix

A restore gives a schedule a new key, unless an origin still holds it unstarted for waiting viewers. The recording replaces that schedule if
it returns first. Stored nodes count as uncompared at once. The import leaves out a copy with another nonce on a node outside the match's
replica set, and does not delete it with the match.

## Tests

`TestRestoredScheduleHasANewKeyAndYieldsToItsRecording` (now `TestRestoredScheduleKeepsItsKeyAndYieldsToItsRecording`), `TestStoredNodesCountAsUncomparedAtOnce` and
`TestCopyOfAnotherGrantIsNeitherMergedNorDeleted` fail without the fix. Both `restored_schedule_mixes_two_matches.py` scripts and their
controls pass. In one run, a viewer that waited through the loss of all coordinators and a restore got 60 of 60 frames.

## Cost

Records have a new field.

## After a rollback of etcd

A key could still be used twice if etcd was rolled back to before the first broadcast's nodes were added, while they were down. Nothing that runs can detect that, so
a schedule now gets a new key at every start: its own key, `+`, the time and a random part. Origins, relays and live tickets use the part before the `+`, so waiting viewers stay, with unchanged
clients. That also ends [WA52](wa52-restart-ended-waiting.md). The import and the restore find a schedule's broadcasts by that prefix.

`TestRollbackOfEtcdGrantsNoKeyTwice` was the expected failure, and fails without the fix. `TestChooseStartKey`, `TestBroadcastReplacesItsSchedule`, `TestRestoreSkipsAScheduleWhoseBroadcastWasDeleted` and
`TestScheduleSharesItsMatchWithOneBroadcast` cover the parts. On real processes, 120 of the first broadcast's 120 saved frames were in no replay before, and none after.

Keys of scheduled matches are 20 characters longer, and heartbeats have a new field. A restore asks each archive node once for each schedule. The `incarnation` of a live
ticket is now only the start of that in webhooks and replay tickets. The fix takes effect once no known coordinator, origin or relay is of `3c65ee8`. With a relay or an origin
of that release, the schedule kept its key, and waiting viewers got 120 of 120 frames.
