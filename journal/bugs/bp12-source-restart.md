# BP12: Viewers missed the first GOP after a source restarted

**Found by** an independent model tester, on the connectors. After 3 s of silence and restarted timestamps, a viewer
missed 60 frames.

**Cause.** The timeline removed the silence, so the pacer took the new keyframe for 3 s old.

**Fix.** The reader marks a repaired discontinuity, and the pacer moves its schedule past the silence.

**Test.** `TestRestartedLiveSourceKeepsItsTrueAge` failed before the fix.

**Rerun.** The tester's script and its control pass with `--end-at-eof`, which they need since the end of a pipe leaves
the match open.

**Cost.** None.
