# HG367: A clone with another prefix answers `unavailable` for every moved ID

**Found by** an independent model tester. It is a regression from the fix of WA250, which stays because denying a recording was worse.

**Cause.** etcd has the hash of each moved ID, but not the location for which it holds. A bucket with neither the record nor a tombstone counts as failing.

**Failed attempt.** The lookup wrote an empty object, and believed the bucket if a list showed it. That proves only that lists work: a second tester got a kept match's ID granted again with a mistyped prefix, and a recording hidden after empty lists. It was undone.

**Open.** The untried fix is an explicit step for a clone, such as a deletion that writes the tombstone.

**Test.** `TestKnownBugHG367CloneWithAnotherPrefixCannotUseAMovedID`.
