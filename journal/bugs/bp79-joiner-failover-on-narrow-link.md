# BP79: a failover rarely costs a distant joiner on a narrow link frames

**Found by** a model that ran 10,000 schedules with isolated faults, five times as many as CI. It was not tried on real processes.

**How it shows.** In five seeds, the viewer on a link of 1.5 times the bitrate lost frames. Its round trip was 182 to 295 ms, and its relay was killed, cut off or
throttled within 2 s of the capture of its first frame. It resumed on its standby, and then skipped to a keyframe.

**Cause.** In four of the seeds, the viewer resumed without a link rate. No relay had reported one yet, and it did not count as keeping up, so it claimed none.
The cause in seed 10136 is unknown.

**Attempt.** A viewer without a rate always claimed 1.5 times the bitrate. Those four seeds then passed, and 10136 did not.
The change was not kept, because the limits on that claim exist to prevent [late frames on weak links](../decisions/joiner-failover.md#what-hurt-weak-links). Those scenarios were not rerun.

**Fix.** A throttled relay had made the pictures old, which the viewer took for a slow link. It now claims a fast link if its relay has reported `starved`.
With the changes for [BP78](bp78-failover-beyond-300-ms.md), only seed 12036 still failed, and this rule fixed it. Those changes also alter the timing, so the other four seeds prove little.
Frames on that connection have a Deadline, so a wrong claim costs a reconnection and no late frame.

**Test.** `viewer_joiner_starved.txt` in `web/testdata/sessions` runs in both languages. `TestFailoverCostsAJoinerOnANarrowLinkNoFrame` runs the five seeds.
