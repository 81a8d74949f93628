# Damage to every copy gave `unavailable` once for each frame

An independent model tester found it, on the archive. With 90 frames damaged on all nodes, 90 replays in a row stopped early with a retryable error.

**Cause.** A node forgot one frame for each read, and a relay never revised its plan.

**Fix.** A node also verifies the frames that follow a damaged one. A relay that cannot read a frame asks the nodes again, and continues if they have lost it.

**Test.** `TestFirstReplayContinuesAfterFramesThatAreDamagedOnEveryNode`.

**Rerun.** The script showed the bug before the fix. It and its control pass after it.

**Cost.** None. An MP4 download or an HLS segment that finds the damage still fails once, because its layout is fixed by then.
