# WA260: Spectators were shown frames that were 7 s too old

**Found by** an independent model tester.

**Cause.** The standby origin read each frame from the archive, and took its arrival there for its capture. That is [BP86](bp86-delayed-frames-from-the-archive.md), which also needs no fault of a node: a slow uplink suffices.

**Fix.** The active origin reports each capture to the archive nodes. A standby also corrects the frames that it has already read, because with a short delay it reads them before that report. See [the design](../decisions/delay-times.md).

**Tests.** `TestFrameFromTheArchiveKeepsItsAge` and `TestOriginReportsCaptureTimesToEachProcessOfANode`. `slow_uplink_shows_old_frames.py`, `archive_stall_shows_old_frames.py` and `uplink_outage_shows_old_frames.py` pass. The oldest shown frame in the first was 1.9 s old.
