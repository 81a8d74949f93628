# WA266: WebM lost the aspect ratio

**Found by** an independent model tester. A 16:9 match was exported as 4:3.

**Cause.** The header had no display size and no projection.

**Fix.** It has both. Like MP4, the export refuses a later epoch that changes them. The ETag of such a file has changed.

**Test.** `TestWebMKeepsTheAspectRatioAndTheOrientation` failed before the fix.

**Cost.** A match that changes its aspect ratio or rotation is exported in parts.
