# WA372: A delayed match's playlist lost a segment when an encoder resumed it

**Found by** an independent model tester.

**Cause.** While an interruption was released, a last epoch without frames settled the GOP before it. That epoch was hidden again when an encoder returned.

**Fix.** Spectators never see an epoch without frames after a released interruption. That GOP is listed once the match continues or ends.

**Test.** `TestResumptionShortensNoPlaylistOfASpectator`. The tester's script passes.
