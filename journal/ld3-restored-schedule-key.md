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

`TestRestoredScheduleHasANewKeyAndYieldsToItsRecording`, `TestStoredNodesCountAsUncomparedAtOnce` and
`TestCopyOfAnotherGrantIsNeitherMergedNorDeleted` fail without the fix. Both `restored_schedule_mixes_two_matches.py` scripts and their
controls pass. In one run, a viewer that waited through the loss of all coordinators and a restore got 60 of 60 frames.

## Cost

Records have a new field. A key can still be used twice if etcd itself is rolled back to before the first broadcast's nodes were added,
while they are down. That recording is then not listed, and an error in the log names its nodes.

## Why the coordinators cannot fix the rest

After such a rollback, etcd and every running node are as they were before the first broadcast. There the schedule must keep its key, because its waiting viewers are
subscribed under it. A new key at every start would end LD3, and would make [WA52](wa52-restart-ended-waiting.md) happen at every start. Ending both needs a protocol
in which a waiting viewer follows its match to another key, which clients of `3c65ee8` do not do. That was not built.
