# WA381: Video that catches up with its audio by dropping pictures stays out of sync

**Found by** an independent model tester. RTMP video without B-frames arrived 1.3 or 1.7 s after its audio from the start, and then dropped pictures until it was level. The recording's sound stayed late by that lag. Release 1.0.0 does the same. A lag of 0.8 s does not show it.

**Cause.** `isEarlyPause` lets the audio confirm a pause only if it still has its earlier lead, less 1 s. The pause therefore counts as a jump of the video's clock, and is shortened.

**Open.** The first fix of [WA262](wa262-dropped-pictures.md) handled this case, but let leading audio confirm real jumps. The untried fix accepts a pause that the audio has reached if the audio advanced meanwhile.

**Test.** `TestKnownBugWA381VideoThatCatchesUpByDroppingPicturesStaysOutOfSync`.
