# SEC365: After a takeover in a partition, spectators got the replaced encoder's frames early

**Found by** an independent model tester, with frames 12 s early and a freeze of 18 s afterwards.

**Cause.** A frame's arrival bounds that of all earlier frame IDs, which is false for a replaced encoder that still runs. The origin read that encoder's unsaved frames from the one archive node that had them.

**Fix.** Of a closed epoch, the origin reads only the frames of its decision. Those were stored before the next epoch could save.

**Test.** `TestUnsavedFramesOfAReplacedEncoderAreNotReleased`.
