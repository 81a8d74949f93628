# BP112: ffmpeg's `-re` lost the pause of a silent file

**Found by** an independent model tester. The recording was 3.03 s shorter, and a viewer lacked 49 of 449 pictures.

**Cause.** ffmpeg 5.1 waits after a packet, so the picture after a pause arrives too early. The timeline judged the step by that one arrival.

**Fix.** Such a picture waits for the next one. The step is kept if the pause has passed by then.

**Test.** `TestPauseIsKeptIfTheSenderWaitsAfterEachFrame` failed before the fix. On real processes no picture and no time is missing.

**Cost.** A live frame whose timestamp jumps forward is delayed by one frame. `TestLiveInputDelaysNeitherASpikeNorAPause` forbade that, although a spike and such a pause are the same input up to that frame. It is now `TestLiveInputDelaysOnlyASpikeAndByOneFrame`, and requires exactly that delay.

**Rejected.** Replacing the step at once and restoring it at the next frame needs no delay, but shows one picture a whole pause too early.
