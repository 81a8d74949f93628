# SEC364: After a false interruption, spectators replayed frames before their release

**Found by** an independent model tester. It was a regression from the fixes of WA259 and WA261.

**Cause.** Both assumed that a released interruption is older than every decided frame. But an encoder that is partitioned from the coordinators, with its origin and two archive nodes, saves until the fence reaches those.

**Fix.** The decision of an interruption restarts its delay. Only a release after that has `IsInterruptionSettled`, which both fixes require. An interruption that stays undecided for a whole delay is released without it, and its frames go by their own times.

**Failed attempts.** Releasing no undecided interruption caused a deadlock on unevenly full disks: the decision waited for space, retention for the release, and the release for the decision. Exempting such a match in `expireMatch` did not make the tester's script pass, for a reason that was not traced.

**Cost.** Spectators learn of an interruption about a second later. WA259 and WA261 remain for one that is not settled.

**Test.** `TestUndecidedInterruptionIsReleasedButNotSettled`.
