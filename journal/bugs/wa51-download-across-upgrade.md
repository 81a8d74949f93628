# WA51: A download that was resumed across the upgrade was corrupt

**Found by** an independent model tester, on the operator's tools. curl exited with 0, and 5 to 16 of 240 frames decoded.

**Cause.** The file's layout changed, but its URL did not.

**Fix.** A URL token of `3c65ee8` gets that release's layout. Refusing ranges would have broken players that seek.

**Test.** `TestURLTokenOfAnEarlierReleaseKeepsItsMP4Layout` (since deleted). It failed without the fix.

**Rerun.** 240 of 240 frames decode, and the control passes.

**Cost.** Relays keep a second layout.

## The unsigned path

A download that is resumed from the unsigned path gets a new URL token, and its request has only an offset.

**Fix.** A match that had finished on `3c65ee8` keeps that layout for every URL. Its manifest has neither `archive_disks` nor a capture bound,
and repair adds a bound at once to each such match that is unfinished.

**Test.** `TestMatchThatFinishedOnAnEarlierReleaseKeepsItsMP4Layout`. It failed without the fix.

**Rerun.** On real processes, the file of a finished match differed after a rolling upgrade from `3c65ee8` before the fix, and is identical after it.

**What remains, and why no fix is possible.** A match that is unfinished at any time during the upgrade has downloads of both layouts, because the old one cannot grow.
Two requests with the same offset then need different bytes. Refusing both would stop every player that seeks.

## The safe default

The two histories are a download that began before the upgrade and one that began after it. Both continue with the same request to the unsigned path.
Its redirect now marks a range without `If-Range`, unless a `<video>` sent it. For such a match the relay then answers with the whole file, so curl reports an
error instead of writing a corrupt file. Ranges of a signed URL are served, because those of `3c65ee8` have expired. The code for those URL tokens is deleted.

`TestUnvalidatedRangeOfAMatchWithTwoLayoutsGetsTheWholeFile` and `TestRedirectMarksARangeThatMayResumeAnotherFile` test the two halves.

**A match that ends after a direct upgrade.** Nothing writes a capture bound any more, so a match that was unfinished on `3c65ee8` and ends in the same epoch
looks as if it had finished there. Its layout then changed at its end. A URL that was signed before the end now keeps the growing file's layout.
A range from the unsigned path is served only if the old manifest has the time of the encoder's End. `TestDownloadResumesInItsLayoutAfterALegacyMatchHasEnded` covers both.

**Later upgrades.** Refusing such ranges after every change of the file would stop ffmpeg from seeking in all older matches. The rule is instead that no release moves
a byte of an existing recording's file. [The corrections of its metadata](../decisions/export-metadata.md) obey it, and `TestReleasedDataOpensWhole` compares every other byte with `6194cdb`.
