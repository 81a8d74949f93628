# WA206: Retention in the bucket counted from the uptime of a lost etcd

**Found by** an independent model tester. With `--retention-age 10s`, 23 of 88 matches were still in the bucket 53 s after all coordinators had lost their data.
With 30 days, a match that had ended on day 20 of the lost etcd would have been deleted on day 50 of the new one instead of day 30.

**Cause.** A record had the [uptime](ld53-wrong-host-clock.md) at its end, but not which etcd had counted it. It was taken for another etcd's only while it was ahead of the current uptime.

**Fix.** etcd stores a random ownership ID and the current uptime with each directory that it adds. The record and its name in `ends/` have that ID. An end with another ID
counts from the stored uptime. No wall clock takes part.

| Rejected on paper | Why |
|---|---|
| Comparing the end's wall-clock time with the start of etcd | A wrong clock could advance a deletion |
| One ID for each etcd, and foreign ends count from uptime 0 | An old cluster that adopts a directory would take yesterday's match for as old as itself |
| The ID only in the record | Every pass would read each record that only the wall clock has aged, at 20 per second, ahead of those that are due |
| The ID in every end mark in etcd | It enlarges a million records. A recall converts the mark instead |

The old rule also left only the wall clock to protect an adopted match, and one that had ended over a minute after the state to which etcd was rolled back. Both now need the uptime too.

**Tests.** `TestAgeCountsFromTheOwnershipUnlessThisEtcdMarkedTheEnd` has the case of the expected failure. `TestTierOnARealServer` replaces etcd under a real bucket.

**Limits.** Records without an ID, and directories that etcd added without one, keep the old rule; no numbered release wrote either. If the disks of a lost etcd return after its successor
has moved matches, those count from the first etcd's ownership, so only the wall clock protected them until [LD300](ld300-returned-etcd-ages-successors-matches.md).

**Cost.** One read of etcd for each record written, two for a recall, and four for an expiry. A name in `ends/` is 11 bytes longer, and a build without this fix cannot parse it.
