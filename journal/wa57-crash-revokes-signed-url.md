# WA57: Archive crashes made a signed URL refuse earlier frames

**Found by** an independent model tester, on the operator's tools. After each node had crashed once, `media.m3u8` answered 401.

**Cause.** The capture time was the time of indexing, which recovery and repair renew.

**Fix.** Repair records an unfinished match's last frame and the time in the manifest, every three minutes.

**Test.** `TestURLTokenReachesEarlierFramesAfterEveryNodeHasCrashed`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** The manifest has up to 141 `capture_bounds`.

## The last three minutes

Those bounds left three minutes uncovered, and all of a coordinator outage.

**Fix.** A node that keeps saving writes a checkpoint, which stores the times, at least every 30 s. A start dates the later frames by their segment's modification time.

**Test.** `TestCrashAdvancesNoIndexTimeBeyondTheCheckpointInterval` and `TestURLTokenReachesRecentFramesAfterAPowerLoss`, which was an expected failure.

**What remains.** If the limit passes between the last checkpoint and the crash, the URL loses up to 30 s of its four to nine minutes beyond the token's expiry.
An exact time would need a new record in the segments, which `3c65ee8` takes for damage, or a manifest for every GOP.
