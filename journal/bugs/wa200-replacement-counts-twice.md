# WA200: A replacement and its predecessor count as two copies of a listed frame

**Found by** a model that read the code. Only a retiring node and its replacement held frames 26 to 45. The relay listed them through frame 40. A seal that reached only the other two nodes then ended the epoch at frame 25.

**Cause.** `trimToQuorum` counts every node that answers, but those two share one vote. The other two nodes can therefore prove that the frames were never saved.

**Why it is open.** No fix was attempted. The count must follow the inheritance of votes through several replacements, and a count that is too low would hide saved frames from live playlists.

**Test.** `TestKnownBugWA200SealWithdrawsFramesThatOnlyAReplacementAndItsPredecessorHold` (now `TestReplacementAndItsPredecessorAreNoQuorum`) was expected to fail.

## Outcome

[Ledgers](../decisions/ledger-procedure.md) fixed it. A node and its replacement never vote in one ledger, so their two copies list nothing.
`TestReplacementAndItsPredecessorAreNoQuorum` replaces the expected failure.
