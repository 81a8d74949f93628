# WA259: After each archive node had restarted, a spectator's replay succeeded with no frame

**Found by** an independent model tester.

**Cause.** A node that has run for less than the delay returned the zero position, and the relay took "unknown" for "nothing is released".

**Fix.** A node gets the times from its peers and from the origin. Until it has them it sets `IsReleaseUnknown`, and a replay is `unavailable` unless another node knows. The decided frames of a released interruption need no times. See [the design](../decisions/delay-times.md).

**Tests.** `TestReleasedFramesSurviveARestartOfEachNodeInTurn`, `TestReleasedInterruptionReplaysAfterARestartOfAllNodes`, and the property `TestRestartedNodeKnowsTheReleasedFrameOrSaysThatItDoesNot`. `archive_restarts_empty_delayed_replay.py` passes.
