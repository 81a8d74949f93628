# Origins counted the votes of a replaced archive process

An independent model tester found it, on the operator's tools. A second process started with an archive node's ID and an empty directory while the first still ran. After a pause of one other node and a crash of the third, a replay succeeded without 85 of 240 saved frames.

**Cause.** Origins kept their connections to the first process, which went on voting although its heartbeats were refused. Readers asked the second, which denied those frames.

**Fix.** An origin reconnects when a node's address changes. A coordinator orders the processes of an origin or archive node by their uptime, and tells the earlier one that it was replaced, also after the later one has died.
That process drains and then serves nothing. It does not exit, because a supervisor would restart it and the two would take turns. The later process lists its matches, and so votes, only once origins have had time to learn its address.

**Test.** `TestArchiveProcessStopsServingOnceAnotherHasItsID`, `TestLinkFollowsTheAddressOfItsNode` and `TestEarlierArchiveProcessIsReplacedInAnyOrderOfRegistration`.

**Rerun.** The script passes after the fix, also with `--end`, and so does its control.

**Cost.** An archive node that starts at a new address while its predecessor counts as live is ready 3.5 s later.

## Without coordinators

If an origin and the earlier process were both cut from every coordinator, neither learned of the replacement, and frames were confirmed with one valid copy.

**Fix.** Before a new disk proves absence in an unfinished match, it stores a claim to its ID's votes on the other two voters, and copies what they hold then.
Every later quorum with the earlier process includes one of them, which passes the claim on with its vote. The origin then ignores the other disk.
A node also casts no vote if the grant names another disk for it, until it has claimed the match. That needs the coordinators.

**Test.** `TestIsolatedOriginCountsNoVoteOfAReplacedProcess` and `TestReplacedProcessCastsNoVoteOnALaterMatch` failed without the fix.
`TestEachNewDiskVotesInPlaceOfTheLast` shows that a claim blocks no later disk.

**Rerun.** With real processes and a partition, a replay omitted 71 confirmed frames before the fix. After it they are not confirmed.

**Cost.** Manifests and receipts gain `disk_claims`, which `3c65ee8` ignores. An emptied node regains its vote in an unfinished match only while both peers can write.

**What remains.** A clone of a running node's disk has the same identity. If it is too recent for the log ends to reveal it, it looks like a restart, and claims nothing.
A claim at every restart would cover it, but would cost a restarted node its vote while a peer is down.
`TestKnownBugLD18IsolatedOriginCountsAProcessWhoseDiskWasCloned` (now `TestCloneOfAVoterProvesNoAbsence`) was expected to fail.

## Outcome

[Ledgers](../decisions/ledger-procedure.md) name processes, so the clone is no voter of the old ledger, and no decision omits the isolated origin's frames. Claims are deleted.
`TestCloneOfAVoterProvesNoAbsence` replaces the expected failure. One stale read remains: a relay that reaches only the old process and one unfenced node serves a prefix with the state `live`.
