# WA267: Each slice in its own message became a frame

**Found by** an independent model tester. 360 frames were saved for 180 pictures, and none was right.

**Cause.** Nothing checked that a frame has the first macroblock.

**Fix.** A frame without it is damage. If it continues the previous picture, the input is refused with that cause, in any container.

**Test.** `TestSlicesInSeparateFramesAreRefused` failed before the fix. On real processes the stream is refused.

**Cost.** Such an encoder cannot publish.

**Rejected.** Joining the messages would delay every frame of every stream until the next one, since the first slice does not show that others follow. ffmpeg decodes this layout wrongly too.
