# LD17: Coordinators missed the restore of an external etcd

**Found by** an independent model tester, on the operator's tools. After one earlier restart of etcd, a restore went
unnoticed. Ended matches were granted again under their old keys, which replaced saved frames.

**Cause.** A break of the watch is the only sign of a restore, and it was detected as a session's second stream. The
next session reused that stream, so it missed every other break.

**Fix.** Each session has its own client, and its requests fail once it has ended.

**Test.** `TestRestoreOfAnExternalEtcdIsNoticedAfterARestart` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** One new connection per break.
