# WA84: An unconfirmed End made a relay serve a live match as finished

**Found by** an independent model tester, on the core. An End reached one partitioned archive node, and another encoder got the next epoch.
One relay kept serving 298 frames with an end tag, without any frame of that epoch, also after the partition had healed.

**Cause.** One answer with an End completed a listing, and a relay kept a complete listing against every incomplete one.

**Fix.** A relay ignores an End unless two nodes hold it or the coordinators have recorded it. A later epoch replaces a complete listing.

**Test.** `TestEndOnOneNodeCompletesNoListingOfALiveMatch` and `TestLaterEpochReplacesACompleteListing`. Both failed without the fix.

**Rerun.** `unconfirmed_end_completes_replay.py` passes.

**Cost.** If only one node with a confirmed End answers, the match replays as a live one until a coordinator has recorded that End.
