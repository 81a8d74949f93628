# A seal after a loss hid the frames of a returned disk

An independent model tester found it, on the archive. Two nodes lost their disks, the epoch was sealed, and an old disk returned. The replay succeeded with 90 of 300 confirmed frames.

**Cause.** The seal took the last surviving frame for the last confirmed one, and its limit is permanent.

**Fix.** A seal states no limit for an epoch whose last frames are lost. A replay ignores the limit that an earlier release may set for such an epoch.

**Test.** `TestDecisionAfterALossHidesNoFrameOfAReturnedDisk`.

**Rerun.** The archive tester's script and its control pass. In a second tester's script all frames return too, but that script and its control
also expect success, and now get `data_loss` for the frame after the last. That follows from [the rule for a lost tail](wa5-partial-old-disk.md).

**Cost.** Replays of such an epoch may include unconfirmed frames. A limit that `3c65ee8` stored together with its loss record still applies.

**Why that `data_loss` cannot be cleared.** In one execution the returned disk is intact, and the encoder stopped at frame 300. In another, that disk is a snapshot from
frame 300, and the two lost disks confirmed frame 301 before their next heartbeat. Every surviving disk and the coordinators then hold the same bytes,
but only the first replay is complete.

**Outcome.** A [decision](../decisions/ledgers.md) marks the tail as lost, and admits any frame of it that returns. The error now says that the end of the epoch is unproven.
`TestReturnedDiskWithEveryFrameLeavesTheEndUnproven` checks that default.
