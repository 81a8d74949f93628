# BP19: a publisher without `starting` bypassed the origin's limits

**Found.** By the model-written [audit](../decisions/audit.md), as F13.

**Cause.** The origin let the publisher say whether its match was new.

**Fix.** An Activate in epoch 1 also counts as a new match if it has no saved frame, and neither the encoder nor a relay has named
a frame to this origin. A publisher that announces a frame first still counts as a failover, because a real one looks the same
while the archive is down.

**Test.** `TestNewMatchWithoutStartingCannotExceedMaxMatches` failed before the fix. It also checks that a failover is admitted.

**Rerun.** There is no script.

**Cost.** None is known.

**Why the rest stays open.** Take a match that nobody watches, and whose first origin cannot reach the archive. Its standby receives
only the publisher's announcements and an Activate without a saved frame, exactly as from the faulty publisher. Origins do not talk to
each other, and a failover must not need a coordinator. Refusing both would leave that real match unsaved. The holder of a `publish`
token could also still pass the limit with a second grant, as a restarted encoder does.

**Attempt.** With announcements ignored, `TestNewMatchWithoutStartingCannotExceedMaxMatches` still passed, but that test has no failover without a saved frame.
By the code, the change refuses exactly that failover. It also closes nothing, because an Activate that claims a saved frame is admitted unchecked, and checking it
would make a failover wait for the archive. It was discarded. A receipt from the first origin cannot be required either, since publishers of `3c65ee8` present none.
