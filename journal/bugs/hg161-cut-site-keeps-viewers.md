# HG161: Viewers stay frozen on a cut site after another encoder takes over

**Found by** an independent model tester.

**Cause.** The old epoch's origin still answers the relay, and only a coordinator can tell it of the next epoch.

**Open.** Reporting `starved` without a coordinator would move every viewer of a silent match in each outage of the coordinators. The untried fix lets a viewer move when its standby's Pong names a later epoch.

**Test.** `TestKnownBugHG161CutRelayOfASilentMatchStaysHealthy`.
