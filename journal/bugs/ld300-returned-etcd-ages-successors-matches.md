# LD300: the disks of a lost etcd aged its successor's matches

**Found by** the model that fixed [WA206](wa206-uptime-of-a-lost-etcd.md), as a limit of that fix.

**Symptom.** An end with another ownership ID counted from the start of the returned etcd's ownership, which precedes it. One wrong wall clock could then make retention delete a new match.

**Cause.** An etcd took every other owner for an earlier one.

**Fix.** Each etcd writes its ID under `owners/` before its first record. One that finds more of those than it knows takes a new ID and a new start, so all ages in the directory start again at zero.

**Rejected.** Noting when an ID first appears in `ends/`: the passes over that index are bounded by the wall clock, which is the one that may be wrong.

**Test.** `TestReturnedEtcdDoesNotAgeTheMatchesOfItsSuccessor`.

**Cost.** One list for each pass of retention and each recall, and two for each deletion. Two running clusters that own one directory keep resetting the ages. A successor of release 1.0.0 writes no entry, so only the wall clock protects its matches.
