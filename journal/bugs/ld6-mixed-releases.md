# LD6: a mix with 8af61b8 confirmed frames that no replay found

## Finding

An independent model tester, on the operator's procedures, found that matches that started during a rolling upgrade from `8af61b8` replayed
no frame. The changelog had since forbidden that mix, but nothing refused it, and 16 of 24 matches were affected.

## Cause

Nodes of `8af61b8` drop the key from grants and records, so frames and record had different keys.

## Fix

A coordinator refuses the heartbeats of such a node, and grants nothing while it hears one that is not a relay. After its start, it first
waits to hear the live nodes itself. Any other node ignores such a coordinator, and exits with an error if that is the first to answer.

## Tests

`TestNodeOfAnOldReleaseIsRefusedAndStopsGrants` (now `TestInternalListenerRefusesOtherVersions`) and `TestNodeStartsOnlyIfItsCoordinatorKnowsMatchKeys` (now `TestRoleStartsOnlyWithACoordinatorOfItsVersion`) fail without the fix.
`upgrade_splits_new_match.py` and its control now stop in their setup, because the upgraded nodes exit. A new coordinator in an old cluster
refused every grant for 12 s, and named the old nodes. From `3c65ee8`, the script lost frames of 0 of 128 matches, also with
`--origins-first`.

## Cost

A coordinator that has just started can answer a publish request with `unavailable` for up to 3.5 s.

## Outcome

[One cluster version](../decisions/cluster-version.md) has replaced this check and its tests.
