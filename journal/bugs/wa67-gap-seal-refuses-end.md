# WA67: The seal of a gap refused a repeated End

**Found by** an independent model tester, on the archive. A publisher with a gap missed the confirmation of its End, repeated it
at its standby, and got `encoder_replaced`. The fix of WA39 caused this.

**Cause.** Before it names the gaps of a finished match, a coordinator sealed the whole epoch.

**Fix.** That seal now names the absent frames, and denies votes only to them. The same grant can repeat its start, its stored frames and its End.
The coordinator stores limits only if the sealed nodes have every frame that it left open. An epoch that was sealed before stays wholly sealed.

**Test.** `TestGapSealConfirmsOnlyARepetitionOfTheLastFramesAndTheEnd` (now `TestFinalDecisionConfirmsOnlyARepetitionOfTheLastFramesAndTheEnd`). It failed without the fix.

**Rerun.** `gap_seal_refuses_repeated_end.py` and its control pass: the End is confirmed.

**Cost.** A seal record uses its kind field, which `3c65ee8` ignores. A publisher that sends a frame of a sealed gap after its End was recorded
is still refused, because the recording must not change. It got `encoder_replaced` at first. Archive nodes now give such a frame its own
verdict, so it gets `match_ended`. The same test expects that, and failed without it.
