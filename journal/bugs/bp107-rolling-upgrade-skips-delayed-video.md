# BP107: The rolling upgrade skipped almost a whole delay of video

**Found by** an independent model tester.

**Symptom.** With a delay of 45 s, a spectator got about 790 of 1,510 pictures.

**Cause.** The upgrade restarts the archive nodes and then the origins. Each had the frames' times only in memory.

**Fix.** A restarted node fetches them. See [the design](../decisions/delay-times.md). The spectator got 1,512 of 1,512.

**Tests.** `TestReleasedFramesSurviveARestartOfEachNodeInTurn` and `TestOriginReportsCaptureTimesToEachProcessOfANode`. `rolling_upgrade_skips_delayed_video.py` passes, and so does `rolling_upgrade_freezes_delayed_match.py --same-release`. An upgrade from an older program needs the step in the manual.
