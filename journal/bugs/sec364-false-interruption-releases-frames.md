# SEC364: After a false interruption, spectators replayed frames before their release

**Found by** an independent model tester. It was a regression from the fixes of WA259 and WA261.

**Cause.** Both assumed that a released interruption is older than every decided frame. But an encoder that is partitioned from the coordinators, with its origin and two archive nodes, saves until the fence reaches those.

**Fix.** The delay of an interruption counts from the decision of its ledger.

**Cost.** Spectators learn of an interruption about a second later, and not while its ledger cannot be decided.

**Test.** `TestDelayOfAnInterruptionCountsFromItsDecision`.
