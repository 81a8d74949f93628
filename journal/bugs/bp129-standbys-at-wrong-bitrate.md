# BP129 (partly fixed): standbys were kept at the wrong bitrate

**Found by** an independent model tester. A survivor admitted 30 standbys of 6 Mbit/s where 11 fit, and stayed at 1.61 times `--max-egress-mbps`.

**Cause.** A relay assumes its own mean rate for a match that it does not carry, and only the CPU could refuse a standby's Resume.

**Fix.** A viewer that resumes is checked again before its first frame, if its true rate exceeds the assumed one. The survivor ended at 1.03, and behind a policer its own viewers lost nothing.

**What remains.** The relay still keeps too many standbys, so the surplus needs a new connection in a failover, and `tuvalo status` counts it as protected.
The coordinators do not know a live match's bitrate. It would have to travel in heartbeats and snapshots, which was not tried.

**Test.** `TestResumingViewersOfAnUnknownMatchAreCheckedAtItsTrueRate` and `TestViewerThatDoesNotFitAtTheTrueRateIsRefusedBeforeItsFirstFrame`.
`TestKnownBugBP129StandbysOfAnAbsentMatchAreKeptAtTheMeanBitrate` is expected to fail.
