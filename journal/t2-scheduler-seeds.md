# T2 (open): the scheduler's properties fail beyond their default seeds

**Shown by** `TestKnownBugT2SchedulerPropertiesFailBeyondTheirDefaultSeeds`. At `-seeds 72`, seven simulated viewers have a violation.

**Cause.** Five are fast viewers with a round trip of 382 to 399 ms, behind a proxy, on a relay that runs only every 100 ms. The traces of two were read.
The estimator trusts at most 100 ms of the handshake's round trip, so it counts the rest as transfer time, and takes a link of 13 Mbit/s for one of 0.4.
The catch-up window follows that rate. Each correction takes 500 ms, and a base frame of the first GOP expires before the window covers the stream.

One of the others gets a late frame at 13 kbit/s, and one still misses frames 25 s after its link has recovered. Their causes were not established.

**Attempt.** `maxInitialRoundTrip` was raised to 400 ms. That made frames late: 86 viewers of `TestOverstatedHandshakeMakesNoFrameLate` got one, and
`TestPromisesHoldOnEveryScenarioLink` and `TestJoinersWithAStandbyHaveNoViolation` failed too. It was not kept.

**Left to try.** A joiner could wait with its first keyframe's last chunk while the estimated round trip is far below the handshake's, because it is owed frames only from then on.
