# BP58: departed viewers kept the bitrate from falling

**Found by** an independent model tester, on the live path. It is a regression of `e46a8e3`, which narrowed BP8.

**Symptom.** The 8 viewers of a relay left while it could not reach the standby origin, and that origin later took over. The 4 remaining viewers all struggled,
but the bitrate did not fall in 660 s. Before that commit it fell within 40 s.

**Cause.** A relay reports a count of 0 only for the 3 s until it closes the match, and an origin keeps a silent relay's last count until other viewers replace it.
The active origin had the same fault after a partition, or after a relay's restart.

**Fix.** Reports cannot tell such a relay from one that is cut off, but its heartbeats can. While most reporting viewers struggle and a relay has been silent for 15 s,
the active origin asks a coordinator about it every 5 s. A recent heartbeat without the match, or an announced exit, counts as a report of 0.

**Test.** `TestStandbyRemembersTheViewersOfASilentRelay` has the case of the expected failure, and failed without the fix.
`TestOriginLearnsWhichRelaysHaveLeftAMatch` and `TestUnheardRelayHasDepartedOnlyIfItAnnouncedItsExit` check the coordinator's answer.
`TestBitrateFallsOnceACoordinatorConfirmsThatASilentRelayHasDeparted` fails without the origin's call.

**Rerun.** On real processes the bitrate fell 6 s after the 4 viewers began to struggle, and without the fix not in 50 s.
It did not fall when the relay was paused with its 8 viewers.

**Cost.** Coordinators have one more internal request, which those of `3c65ee8` refuse. Without an answer the viewers still count. So do those of a relay that
has crashed and stays down, because it looks like one that is cut off.
