# One rule for an input's timestamps

Status: current. Package: `internal/media/timeline`.

**Problem.** Five bugs ([WA80](../bugs/wa80-stopped-clock-at-low-frame-rate.md), [WA93](../bugs/wa93-timestamp-spike.md),
[WA96](../bugs/wa96-still-start-stretches-bursts.md), [WA98](../bugs/wa98-stopped-clock-with-bursts.md), [WA159](../bugs/wa159-slow-pipe-in-batches.md)) came from
heuristics that looked at most two frames ahead. Each fix of one caused another, none printed a warning, and none could be applied to a second track.

**Decision.** Package `media/timeline` keeps a step if it agrees with a reference clock, and otherwise takes that clock's step, with a warning.
The reference is the arrival time if the last ten timestamps have arrived in real time, and else the median interval of ten timestamps on each side.
Only an irregular step waits for later frames, and never in a live input.

| Option | Result |
|---|---|
| Keep the heuristics | Five open bugs, in 433 lines |
| Replace only backward and very long steps | Not built. A stopped clock would shorten a recording, which three earlier fixes had removed |
| A prototype of the rule on whole lists of timestamps | It passed 12,334 of 12,336 checks of duration. It could not stream, and it had not been tried on bursts that the network splits |
| Classify the input in the pacer first | Not built. The rule for files is right for live input too and only costs delay, so a local test per step suffices |
| The rule below | It passes the five bugs' inputs, and the earlier tests except for the three changes at the end |

The prototype needed three additions.

- A long step is wrong only if a nearby backward step brings the timestamps back to their earlier course, and a regular step follows.
  Any nearby backward step was too little: it removed the real pauses of a still picture after a restart.
- Repeats change the offset only if no neighboring step has their time to spare. By the rule alone, each piece of a split burst
  would count as a stopped clock, and the errors would add up.
- A live repeat follows the previous frame by the median interval, within the limits that the arrival time sets. The arrival time alone
  would give all frames of a batch the same time.

**What changed in the tests.**

- Four equal timestamps after a step of 40 ms are now 40 ms apart. The first of them used to get half of that.
- One burst after a still picture is stretched in a file, with a warning, because its timestamps are those of WA80. A live one is not.
- The live input with random faults used to deliver the frame after a pause at once. That is now a forward jump, and is replaced, so the test waits for the pause.

**Cost.** A transcoder that runs within 25% of real time and skips a still picture at once loses that pause, with a warning.
A file's frames after an irregular step wait in memory, up to 2,000 frames or 32 MiB.
