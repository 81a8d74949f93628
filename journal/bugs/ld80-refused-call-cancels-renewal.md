# LD80: A refused second call of the token source cancelled a renewal

**Found by** an independent model tester, on the fix of [WA127](wa127-hung-token-call.md), which caused it. A token backend took 11 s and refused concurrent requests.
No renewal succeeded, and after a restart of the origins the Go publisher saved 1,589 of 2,100 frames.

**Cause.** `callWithHedging` returned the first result even if it was an error, and cancelled the earlier call.

**Fix.** It returns an error only when no other call is running.

**Test.** `TestRefusedConcurrentCallDoesNotEndARenewal` failed before the fix. `TestRenewalOutlastsASlowOrHungTokenSource` had lost two checks of its predecessor,
and again requires the literal timeout and the end of every hung call.

**Rerun.** The tester's script saves 2,100 of 2,100 frames.

**Cost.** While one call hangs and the others fail, the source is called every 10 s, and the renewal fails only after 85 s.
