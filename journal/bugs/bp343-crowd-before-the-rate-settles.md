# BP343 (open): a crowd in a match's first seconds is refused by a mostly empty relay

**Found by** an independent model tester. It is a regression from [the fix of BP125](bp125-still-input-overfills-relay.md).

**Symptom.** 60 viewers joined in the first 2 s of a moving 1080p file of 1.2 Mbit/s. A relay of 100 Mbit/s was full with 17, and the last got its first frame after 7.1 s, instead of 1.0 s.

**Cause.** `motionEstimate` assumes 5.6 Mbit/s for that resolution until `minSettledSeconds` have passed. Refused viewers then back off for seconds.

**Why it is open.** An earlier estimate would rest on less than one GOP, and one that is too low overfills the relay. A schedule with the bitrate avoids the bug.

**Not tried.** Such refusals could carry a short retry delay.

**Test.** `TestKnownBugBP343CrowdInTheFirstSecondsOfAMovingPictureIsRefused` is expected to fail.
