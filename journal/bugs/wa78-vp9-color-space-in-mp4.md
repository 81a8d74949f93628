# WA78: A VP9 MP4 showed later epochs in the first one's color space

**Found by** an independent model tester, on the fixes of replays and inputs. Chromium showed wrong colors.

**Cause.** The track declares one color space, which Chromium prefers for VP9. The fix of WA44 compared only rotation
and aspect ratio.

**Fix.** Such a file is refused with the same advice. [WA44](wa44-mp4-ignores-later-rotation.md#color-spaces) extends that to every codec.

**Test.** `TestMP4RefusesASecondColorSpace` failed before the fix.

**Rerun.** The tester's script now gets this refusal, and its control passes.

**Cost.** Each color space of a VP9 match needs its own MP4 file.
