# HG123: One hung call of the token source stopped a Go viewer that waited for its match

**Found by** an independent model tester, on the fix of [WA127](wa127-hung-token-call.md). `Watch` with `Wait` never returned, although the match had started.

**Cause.** Each poll called the token source with the caller's context, which may allow hours.

**Fix.** Every poll gets its token as a renewal does. Another independent model tester found that the first version omitted the first poll.

**Test.** `TestWaitingViewerOutlastsAHungCallOfTheTokenSource` failed before the fix.

**Rerun.** In the tester's script the viewer reads its first frame.

**Cost.** The limit of 85 s for the token source now applies to those polls too.
