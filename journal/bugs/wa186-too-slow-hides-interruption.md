# WA186: `too_slow` hid an interruption

**Found by** an independent model tester, on the clients. A player was `too_slow` when the encoder crashed. It still was 40 s after its link had recovered, while other players were `interrupted`.

**Cause.** Only pictures end that level, and the player tested it before the state of the match.

**Fix.** The state of a scheduled or interrupted match takes precedence. The Go viewer reports the two in separate fields.

**Test.** "a slow link does not hide an interruption" failed before the fix.

**Rerun.** The tester's script ends with `interrupted`.

**Cost.** None. Until the match counts as interrupted, the player keeps `too_slow`, which is the latest measurement of its link.
