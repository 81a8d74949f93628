# BP51: Two relays that returned in turn let a minority lower the bitrate

**Found by** an independent model tester, on the fix of BP47. Nine of 19 viewers lowered the target.

**Cause.** A relay that returned replaced its remembered size of the audience with one that lacked the other silent relay.

**Fix.** The earlier size is kept for as long as the relays' last counts add up to it.

**Test.** `TestPartitionsOfAConstantAudienceCreateNoMajority` cuts up to four relays off at random. It failed with 35 of its 40 seeds before
this fix and that of [BP8](bp8-silent-relay-lowers-bitrate.md).

**Rerun.** The tester's script showed the bug on real processes before the fix, and passes after it.

**Cost.** None is known.
