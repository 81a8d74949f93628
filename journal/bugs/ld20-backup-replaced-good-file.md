# LD20: an empty backup replaced a good one

## Finding

An independent model tester, on the operator's procedures, found that `tuvalo backup` wrote 0 records over a good file during a rebuild with
unreachable archive nodes. A second tester reproduced it.

## Cause

The coordinator gave its records as complete before it had imported those of the archive nodes. An empty coordinator does not even know that
such nodes exist.

## Fix

A coordinator refuses a backup while two archive nodes are uncompared. The command keeps an existing backup if the coordinators have no
match at all, not even a deleted one, or know no node of one of its matches.

## Tests

`TestBackupIsRefusedWhileArchiveNodesMayHoldFurtherMatches` and `TestBackupOfCoordinatorsWithoutTheirDataReplacesNoFile` fail without the
fix. With real processes, empty coordinators and stopped archive nodes, the command failed and the file still restored.
`backup_replaces_good_file.py` and its control pass.

## Cost

There is no backup while two archive nodes have been down since the coordinators' start.

## After a complete rebuild

A backup between the rebuild and the restore still replaced the file, and lacked its schedules. The command now also keeps the file if the ID of one of its
schedules is neither in the new backup nor listed as deleted. Coordinators that hold 10,000 deleted records may have forgotten it, so they pass. A rebuilt
database has none. A restore lists a schedule that was played and deleted as deleted, so the next backup succeeds.

The expected failure is now the case `lost schedule` of `TestBackupOfCoordinatorsWithoutTheirDataReplacesNoFile`.
`TestRestoredScheduleOfADeletedRecordingIsListedAsDeleted` covers the restore.

A full etcd forgets all deleted records. If a schedule of the file was among them, the command refuses until it gets another file name.
