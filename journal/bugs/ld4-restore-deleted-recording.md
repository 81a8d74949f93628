# LD4: a restore deleted a recording

## Finding

An independent model tester, on the operator's procedures, found that restoring a played schedule whose ID had been scheduled again deleted
the recording.

## Cause

The schedule was stored as deleted under an alias, and the import gave every copy of its key a tombstone.

## Fix

It was already fixed: a deleted record without an epoch [causes no tombstone](../decisions/stale-records.md). A restore now also skips a schedule whose
ID is taken, so it creates no deleted record.

## Tests

`TestScheduleThatIsRestoredUnderAnAliasDeletesNoRecording` covers it. `restore_deletes_played_match.py` and its control replay all 150
frames under the alias.

## Cost

None.
