# HG158: Without archive nodes, the encoder of a delayed match stays on an origin that no relay reaches

**Found by** an independent model tester.

**Cause.** An origin discards the reports of a delayed match's relays, so the standby never says that they lack frames.

**Open.** Their positions are a delay old, and they are idle for the whole first delay, so passing them on would move healthy encoders. The untried fix is a rule in both publishers: leave an origin without roots for a standby that has some.

**Test.** `TestKnownBugHG158EncoderOfAnUnrecordedDelayedMatchStaysOnACutOrigin`.
