# WA49: a hung encoder on a lossy uplink blocked its replacement

**Found.** By an independent model tester, on the core. At 3% loss, it was not listed as stalled in about 40% of the samples.

**Cause.** The publisher replaces a standby connection that has lost a packet, and each connection restarted the origin's timeout
of 3 s.

**Fix.** Only the first connection of an epoch does.

**Test.** `TestReconnectionDoesNotHideAStall` failed before the fix.

**Rerun.** In `stalled_encoder_on_lossy_uplink.py` and its control, all 320 samples were stalled, and all eight replacements got a
grant.

**Cost.** None is known.
