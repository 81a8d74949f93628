# WA51: A download that was resumed across the upgrade was corrupt

**Found by** an independent model tester, on the operator's tools. curl exited with 0, and 5 to 16 of 240 frames decoded.

**Cause.** The file's layout changed, but its URL did not.

**Fix.** A URL token of `3c65ee8` gets that release's layout. Refusing ranges would have broken players that seek.

**Test.** `TestURLTokenOfAnEarlierReleaseKeepsItsMP4Layout`. It failed without the fix.

**Rerun.** 240 of 240 frames decode, and the control passes.

**Cost.** Relays keep a second layout. One case remains: a download that is resumed from the unsigned path after the coordinators' upgrade.
Its request has only an offset, so no server can tell which layout it began with. The upgrade steps say so.
