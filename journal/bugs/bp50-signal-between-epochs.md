# BP50: A signal between two epochs left the match open

**Found by** a model, reading `tuvalo publish`. After a change of codec or color space, SIGTERM made it exit with status 1 and
without ending the match.

**Cause.** The command had closed its epoch, and the signal canceled the request for the next grant. An End needs a grant.

**Fix.** A signal that comes before the epoch is closed ends the match in that epoch. After that, the request continues for up to
`--save-timeout`, and the match ends in the new epoch. The command does not call `end`, which could stop another encoder.

**Test.** `TestSignalBetweenTwoEpochsEndsTheMatch`, on real processes, failed before the fix.

**Cost.** Without coordinators, the command exits only after `--save-timeout` or a second signal. It then says that it has not ended the match.
