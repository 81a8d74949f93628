# WA257: A download from a signed URL of `3c65ee8` was corrupt after the upgrade

**Found by** an independent model tester. `curl -C -` exited with 0, and 58 of 180 pictures decoded.

**Cause.** Those URL tokens do not say that the match had ended, so they got the layout of a growing file. [WA51](wa51-download-across-upgrade.md) took them for expired, which is untrue after a direct upgrade.

**Fix.** They name no archive nodes either. For a match that began on that release, such a token gets a 401 for `recording.mp4`. A new URL of a match that had finished has the old layout.

**Test.** `TestURLThatRelease3c65ee8HasSignedGetsNoMP4File` failed without the fix. In the tester's script, curl now fails with the 401 and writes nothing.

**Cost.** Such a download needs a new URL.
