# HG40: a polling encoder made end and keep fail

## Finding

An independent model tester, on the recent fixes, found that `tuvalo end` and `tuvalo keep` always answered `unavailable` while a
standby encoder asked for a grant more often than the operator's round trip.

## Cause

The fixes of [LD2](ld2-late-requests.md) and [WA21](wa21-overlapping-publish-requests.md) rewrote the match's record for each refusal,
which made every other request's `if_revision` stale.

## Fix

A refusal writes a separate key, chosen by the match and the request. Only copies of that request depend on it.

Reading showed a second side effect. The wait of 3 s in [LD1's fix](ld1-deletion-while-saving.md) delayed the next audit and the
adoption of archive nodes, so retention's deletions now run beside them.

## Tests

`TestRefusalsOfOtherRequestsLeaveARevisionCurrent` and `TestAuditDoesNotWaitForRetention` fail without the fixes.
`refused_publisher_blocks_end.py` and its control pass, and so do the scripts of LD2 and WA21.

## Cost

A request that can get `encoder_active` takes one more read. etcd has up to 4,096 more empty keys.
