# BP340 (open): viewers on another route can hide a policer

**Found by** a model that reviewed [the fix of BP123](bp123-slow-viewers-shed-fast-viewers.md), after an independent model tester had shown it for a growing load. It is a cost of that fix.

**Symptom.** A policer appears under a steady load while a tenth of the viewers bypass it, or a crowd fills it while three tenths do. The relay sheds nobody, and all viewers behind the policer lose frames.

**Cause.** The relay sees what it sees when most viewers' own links slow down: a lossy majority beside witnesses.

**Why the fix stays.** Without it, slow viewers disconnect fast ones on relays that have no limit at all. `--max-egress-mbps` avoids this bug if the rate is known.

**Not tried.** The relay could shed a few lossy viewers, and see whether the others recover.

**Test.** `TestKnownBugBP340ViewersOnAnotherRouteHideAPolicerThatAppearsUnderASteadyLoad` is expected to fail. It was not reproduced with processes.
