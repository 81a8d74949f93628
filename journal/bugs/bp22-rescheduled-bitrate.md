# BP22: rescheduling did not lower the reserved bitrate

**Found.** By an independent model tester, on the guards. A relay admitted 3 of 20 viewers.

**Cause.** Routes carry no version within an epoch, so a relay kept the highest bitrate of any.

**Fix.** Each lookup sets the bitrate. A route with another value still only raises it, and causes a lookup.

**Test.** `TestLookupLowersTheScheduledBitrate` fails if the lookup does not set the value.

**Rerun.** `guards/rescheduled_bitrate_not_lowered.py` and its control admitted 20 of 20 viewers.

**Cost.** A viewer with an old ticket raises the reservation until the next lookup.
