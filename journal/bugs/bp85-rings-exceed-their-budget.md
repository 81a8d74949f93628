# BP85 (open): The rings briefly exceed `--ring-memory-mib`

**Found by** an independent model tester, on the core. With four matches of 6 Mbit/s and `--ring-memory-mib 2`, a relay's rings reached 2,130,669 of 2,097,152 bytes.

**Cause.** A ring evicts only its own frames. One that holds less than an equal share still grows while the total is at the limit,
and the larger rings shrink only at their next frame, or at the expiry that runs about once a second.

**Attempt.** Every ring evicted while the total exceeded the limit. A large match then took the frames of a small one, which kept 43 of 60
in `TestBudgetShrinksOnlyRingsAboveTheirShare`. The limit was still exceeded, because a ring always keeps its newest frame.
Eviction from another match's ring was not tried. It would take that ring's mutex on the live path, and the newest frames could still exceed the limit.

**Test.** `TestKnownBugBP85RingBelowItsShareExceedsTheBudget` is expected to fail.
