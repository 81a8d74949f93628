# WA205: A rebuilt broadcast lost the title of its schedule

**Found by** an independent model tester. All coordinators lost their data after the grant of a scheduled match, and before its record had reached the archive nodes.
The match then had no `title` and no `starts_at`: in 30 of 30 runs with the coordinators cut off from the archive nodes, and for 4 of 23 starts around the loss otherwise.

**Cause.** The nodes had the schedule's copy. The import took it for retired, because its broadcast existed, and deleted it without reading it.

**Fix.** A broadcast that was rebuilt without a record takes both fields from the latest copy of its schedule. Only a later import deletes those copies, because the write can fail.

**Test.** `TestRebuiltBroadcastGetsTheTitleAndStartTimeOfItsSchedule` fails without the fix.

**Cost.** None.
