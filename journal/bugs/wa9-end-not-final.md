# WA9: a confirmed End was not final

**Found.** By an independent model tester, on the guards. A publisher reconnected with its grant 12 s after its End, and the
recording grew from 90 to 150 frames.

**Cause.** Neither the origin nor the archive compared a frame or an End with an earlier End.

**Fix.** The origin answers `match_ended` to a frame beyond an End, and to a different End. It learns of that End from its own
memory, from the archive nodes ([LD8](ld8-unchecked-frames.md)), or from a coordinator if the match has none. Archive nodes also
refuse such records, which stops a writer that was already open. Repeating the same frames and End still succeeds, because its
echo can be lost.

**Test.** `TestConfirmedEndCanBeRepeatedButNotExtended` failed with and without archive nodes.
`TestEndFencesTheLaterFramesOfAnOpenWriter` covers the archive.

**Rerun.** `guards/grant_continues_ended_match.py` got `match_ended`, and the replay kept 90 frames, as in the control.

**Cost.** The End of a match without archive nodes needs one more lookup, which delays it by up to 2 s if no coordinator answers.
