# BP342 (open): at a low bitrate, the trial of a policer costs earlier viewers frames

**Found by** an independent model tester. It is a regression from [the fix of BP124](bp124-relay-stays-full.md), whose rule of no trial after a growth fails here.

**Symptom.** A crowd filled a policer of 20 Mbit/s with a match of 200 kbit/s. In 3 of 3 runs the relay probed the limit, and 3 or 4 of the first 45 viewers lost frames.
One had no video for the last 10 s. At 400 kbit/s, 2 of 4 runs had a trial.

**Suspected cause.** At about 20 packets per second, `priorPacketCount` cuts a connection's loss ratio to a third. Policed viewers then count as witnesses, or not as `BehindWithLoss`,
so the limit is not confirmed and the trial ends late. `addMeasurement` may also clear `isConfirmed` after a lower measurement. Neither was traced in the tester's runs.

**Why it is open.** The prior keeps one random loss from costing a fast viewer its connection ([BP123](bp123-slow-viewers-shed-fast-viewers.md)), so a smaller one needs new measurements. `--max-egress-mbps` avoids the bug.

**Test.** `TestKnownBugBP342PolicedConnectionOfALowBitrateDoesNotCountAsLossy` is expected to fail. It shows the wrong health of one connection, not the whole trial.
