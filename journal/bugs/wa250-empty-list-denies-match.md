# WA250: an empty list proved that a match did not exist

**Found by** an independent model tester.

**Symptom.** After SIGTERM to SeaweedFS, a ticket was `unknown_match`, lists were empty, the status was healthy, and an ended ID was granted again.

**Cause.** Any empty page counted, even one whose body had ended early, and even against the hash of the ID in etcd. Any 404 counted as an absent object.

**Fix.** The client confirms an empty list and a bare 404 with a read, refuses a page without `IsTruncated`, and reads tombstones with GET. The probe therefore reads too. A released ID without a record or a tombstone is `unavailable`. See [the decision](../decisions/bucket-answers.md).

**Tests.** `TestFailingServerDeniesNoObject` and `TestEmptyListsDenyNoMovedMatch`.

**Cost.** One more request after each empty list, which includes each start under a new ID, within the same 200 ms. An ID whose 48-bit hash equals that of a moved match cannot be used: about 1 in 30 million with 8.64 million matches.

**It blocks the moved IDs of a clone,** which is [HG367](hg367-clone-cannot-use-moved-ids.md).
