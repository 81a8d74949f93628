# WA57: Archive crashes made a signed URL refuse earlier frames

**Found by** an independent model tester, on the operator's tools. After each node had crashed once, `media.m3u8` answered 401.

**Cause.** The capture time was the time of indexing, which recovery and repair renew.

**Fix.** Repair records an unfinished match's last frame and the time in the manifest, every three minutes.

**Test.** `TestURLTokenReachesEarlierFramesAfterEveryNodeHasCrashed`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** The manifest has up to 141 `capture_bounds`. After such crashes, a URL can lose the last three of its four to nine minutes beyond
the token's expiry. No bound is added while the coordinators are down.
