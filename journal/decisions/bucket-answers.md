# When the bucket is asked, and when its answer counts

[LD100](../bugs/ld100-restore-hides-moved-match.md) to LD102 and WA250 to WA252 had two causes: some paths created or denied a record without the bucket, and an empty answer counted as proof.

## Confirming an empty list

| Option | Result |
|---|---|
| A marker object in each directory, read after an empty list | Rejected on paper. Existing directories have none, a full bucket cannot get one, and no cluster may write to that of another |
| A read of a name that need not exist | Chosen. Only a working server answers `NoSuchKey`, and SeaweedFS fails reads while its lists are empty. It needs no write |
| The hash of the ID in etcd | Also chosen. It covers a server whose reads work while its lists are empty, for lookups but not for list pages |

A HEAD request cannot tell `NoSuchKey` from the 404 of a proxy. Tombstones are empty, so a GET costs the same, and needs no confirmation.

## An import during an outage

| Option | Result |
|---|---|
| Stop the import | Rejected on paper. After a loss of etcd, live matches would wait for the bucket |
| Keep the nodes uncompared | Rejected on paper. Every lookup would have a doubt, which blocks scheduled starts |
| Skip the match | Rejected on paper. It would be denied between the end of the outage and the next import |
| Store the record as unconfirmed | Chosen. It reserves the ID, and every lookup and reconciliation already retries such a record |

A release leaves at most one copy, so two copies without a tombstone are imported at once unless etcd has released their ID.
