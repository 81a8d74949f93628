# HG165: After its audio clock stopped, the player was silent for as long again

**Found by** an independent model tester. Ten seconds on another page cost ten seconds of sound.

**Cause.** The median of the clock's offsets lagged by 12 blocks, which were scheduled far ahead. Every later block was dropped as an overlap.

**Fix.** A block that precedes the end of the scheduled ones by over 0.2 s replaces them.

**Tests.** `web/test/audio-output.test.js`. In Chromium, the silence after Back was 253 ms.

**Rejected.** Resetting the median at one distant reading would also apply to the publisher, where a reading after a long task can be stale.
