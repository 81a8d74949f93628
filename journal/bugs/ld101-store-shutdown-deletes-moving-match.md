# LD101: a graceful restart of the store deleted a match in its move

**Found by** an independent model tester.

**Symptom.** A move had stored one tombstone when SeaweedFS got SIGTERM. The kept match became `deleted`.

**Cause.** SeaweedFS answers every list with an empty page for 30 s. The import therefore took the tombstone of the release for a deletion, although the record in etcd named an object.

**Fix.** A node's tombstone deletes a record with an object only if the bucket has a tombstone too. [WA250](wa250-empty-list-denies-match.md) removes the empty answer itself.

**Test.** `TestTombstoneOfAMoveDeletesNothingWhileListsAreEmpty`.

**Cost.** If etcd loses an unconfirmed deletion that has reached the nodes but not the bucket, the match stays until the deletion is repeated.
