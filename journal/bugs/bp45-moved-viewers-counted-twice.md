# BP45: Viewers that failed over counted twice for ten minutes

**Found by** an independent model tester, on the origins' fixes. After a relay's crash, 7 of 16 matches kept their
bitrate although every viewer struggled. The fix of BP8 caused it.

**Cause.** The origin stored the audience's size when a relay's count arrived. The last count of a crashed relay can
arrive together with that of the relay which took its viewers.

**Fix.** The origin stores the smallest size since one second before the count was taken.

**Test.** `TestDelayedLastCountOfARelayCountsNoViewerTwice` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** Viewers that join in the last seconds before their relay falls silent may be left out of the remembered size.
