# BP26: recording.mp4 accepted a from after the last frame

**Found by** an independent model tester, on the guards. It answered 200 for 23 ms after the last frame.

**Cause.** `from` was compared with the last segment's estimated end.

**Fix.** All three resources compare it with the last timestamp.

**Test.** `TestEveryResourceRefusesFromAfterTheLastFrame`. It failed without the fix.

**Rerun.** The script no longer lists this limit.

**Cost.** None known.
