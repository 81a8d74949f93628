# LD302: an adoption expired the recordings of an upgraded cluster at once

**Found by** an independent model tester.

**Symptom.** A cluster that had run for longer than its `--retention-age` erased them within 11 s of the adoption.

**Cause.** A directory from before [WA206](wa206-uptime-of-a-lost-etcd.md) has no ownership ID, so its ends have none, and counted as the adopter's own.

**Fix.** Such an end counts from the later of its uptime and the start of the ownership.

**Rejected.** The start of the ownership alone is too early for an end that an older coordinator of this cluster writes during an upgrade.

**Test.** `TestAgeCountsFromTheOwnershipUnlessThisEtcdMarkedTheEnd`, one row of which had expected the bug.

**Limit.** After a loss of etcd, an end without an ID can still expire late, by up to its old uptime.
