# BP48: Still pictures keep a viewer from recovering

**Found by** an independent model tester, on the live path. A viewer with delayed acknowledgements lost about 5% of the frames
for a minute after its link had recovered. `3c65ee8` did not show it, and neither did `tuvalo watch`. It precedes the fix of BP1.

**Cause.** It is not known. In the link model, it needs both the slow period and the still pictures.

**Fix.** None has been tried, and the bug is open.

**Test.** `TestKnownBugBP48StillPicturesPreventRecovery` is its expected failure.
