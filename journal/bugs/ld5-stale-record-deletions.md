# LD5: stale records deleted recordings

## Finding

A model that tested `3c65ee8` reproduced that ending a restored schedule deleted its recording. It also read that retention trusted one
replica that had missed a `keep`.

## Cause

Both paths took a record that etcd had lost or restored for current.

## Fix

It was already fixed, as [stale-records.md](../decisions/stale-records.md) describes.

## Tests

`TestCancellationOfARestoredScheduleDeletesNoRecording` and `TestRetentionDoesNotDeleteAKeptMatchOnTheWordOfOneNode` pass. There is no
script.

## Cost

Such requests answer `unavailable` while two archive nodes could contradict the record.
