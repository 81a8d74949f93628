# WA274: The pages misstated a spectator delay

**Found by** an independent model tester. A spectator who was 20 s behind read "Live" and a delay of 43 ms. A caster was told that the video would start late.

**Cause.** The player knew only whether the match has a delay.

**Fix.** `statistics.spectatorDelayMs` is the delay for the token. The labels, the messages and the metric use it.

**Tests.** `web/test/live-source.test.js`.
