# BP108: Draining both origins after the encoder's end dropped the result

**Found by** an independent model tester.

**Cause.** Only a request of the encoder added an origin, and only to a live match.

**Fix.** Coordinators keep two available origins for every recorded match whose end is not released. The first version scanned `ListCachedMatches`, which lacks ended matches; the test and the script both caught that.

**Test.** `TestWithheldEndGetsAReplacementOrigin`. `drained_origins_drop_delayed_ending.py` and `delayed_tail_is_lost_when_origins_are_replaced.py` pass.
