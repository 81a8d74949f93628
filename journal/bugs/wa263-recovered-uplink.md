# WA263: Viewers stayed 8 s behind after an uplink had recovered

**Found by** an independent model tester. Each frame reported an age of 0.

**Cause.** The pacer took any input that was a whole queue ahead of its schedule for a recording. After a steady delay, so was an encoder that caught up.

**Fix.** An input is a recording only if it is also ahead of real time, as its first arrival and its steady ones define that. Otherwise a full queue moves the schedule forward.

**Test.** `TestStreamReturnsToTheLiveEdgeAfterABacklogThatExceedsItsQueue` failed before the fix, also for a stall after the first keyframe.

**Cost.** A file whose transfer has fallen behind real time catches up as a live source does.

**What remains.** A second independent model tester found that a stream which starts with a backlog beyond its queue is taken for a recording, and keeps that delay
(`TestKnownBugWA263StartupBacklogBeyondTheQueueDelaysAllFrames`). No fix was attempted.
