# HG130: A recording in the bucket stayed unavailable for good

**Found by** an independent model tester, on real processes. Replay and `keep` of two matches answered `unavailable`, while the cluster was healthy.

**Cause.** One archive node had missed the tombstone of a move. An import that only this node answered stored an unconfirmed record, which equalled that of the bucket.
When the other nodes returned, the import saw nothing to correct and left it unconfirmed, and a move skips such a record.

**Fix.** The bucket's record also confirms an equal one.

**Test.** `TestObjectStoreConfirmsARecordThatWasImportedFromALeftoverCopy` fails without the fix.

**Cost.** None.
