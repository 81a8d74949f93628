# LD53: one host's wrong clock made retention delete new matches while another host was down

**Found by** an independent model tester, on the core.

**Symptom.** Three hosts ran ten nodes. The clock of one host, with four nodes, was 60 days fast, and another host was down. `--retention-age 720h` deleted
matches that were seconds old. If that clock was slow instead, the matches that ended meanwhile were deleted after its correction.

**Cause.** `getTimeBounds` took the majority of the live nodes, so a minority of all nodes could decide.

**First fix.** A node that was down counted as if it had the time that deletes least. Two slow clocks and a right one still looked the same as two right
ones and a fast one, and coordinators forget relays that are down. Every vote among wall clocks has such a case. The same vote caused
[LD29](ld29-wrong-clock-reorders-retention.md), [LD54](ld54-end-correction-backdated-matches.md) and [LD71](ld71-starting-coordinator-backdates-end.md).

**Fix.** The vote and the correction of ends are deleted. etcd holds an uptime, to which a coordinator adds the monotonic time for which it has seen the counter
unchanged, once a second and by at most 2 s. Each end stores the uptime plus 2 s. A match is deleted only if both the uptime and the wall clock give it the age,
and the uptime orders the deletions by size.

| Record | Its uptime | Why |
|---|---|---|
| Written before the counter existed | 0 | It ended before the counter started, and needs no rewrite |
| Imported from archive nodes or a backup | That of the import | 0 would be too early after a rollback of etcd |

An import takes the newest match first, so its uptimes would reverse the order. Imported ends are merged into the order by their wall-clock times instead.
Subtracting the wall-clock age from the uptime of the import was rejected: after a week of downtime it puts an imported end before older ones.
Copying the uptime to the archive nodes was rejected too. The counter would have to jump to the imported values, which ages every match that ended before the jump.

**Tests.** `TestRetentionByAgeNeedsBothTheWallClockAndTheUptime`, `TestRetentionBySizeOrdersByUptimeAndImportedEndsByWallTime` and `TestUptimeNeverOverstatesTheAgeOfAnEnd`.

**Cost.** Each coordinator makes one etcd transaction a second, and each end one more read. Time without a quorum or with a full etcd does not count. After the upgrade
and after a loss of etcd, nothing is deleted by age for one `--retention-age`. `ended_at` is the coordinator's own clock, and a fast one delays the deletion by age.
