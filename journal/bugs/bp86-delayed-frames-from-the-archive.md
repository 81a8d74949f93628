# BP86: A delayed frame from the archive looks younger than it is

**Found by** the audit's `random` with seed 7, in one of three runs.

**Symptom.** After faults of both origins, fast viewers of a delayed match got 129 frames at up to 2.12 s after their capture plus the delay. The other matches had none.

**Cause,** from reading the source. Archive nodes store no capture time. An origin that lacks a frame reads it from them, and takes its arrival there as its capture.
The age that relays and players see therefore omits the time from the capture to the archive: the encoder's uplink, a failover, and saving. No frame is released early.

**Wrong guess: slow saving.** The first late frame was captured at 79.0 s, when one origin was killed while the other's ingress was limited to 500 kbit/s.
No archive node had a fault from 76.9 s to 81.5 s. So the frames were probably late before an origin received them. The fault log implies this; no trace confirms it.

**Open, because the archive lacks the information.** A frame with timestamp 1 s that arrives at 2.5 s was captured at 1 s if the uplink stalled.
It was captured at 2.5 s if the source stalled and kept its timestamps, as the synthetic source does. The records and the arrivals are equal in both cases.

The table is from a model-written calculation, not a run of the product: 1,800 frames at 30 fps, windows of 5 s, and a stall of 3 s followed by twice the speed.
A frame is *late* if it is older than 2 s at its release and passes for younger, and *dropped* in the opposite case. The frames that reference a dropped one are not counted.

| Estimate of the capture time | Saving stalls | Uplink stalls | Source stalls | Source at half speed |
|---|---|---|---|---|
| The arrival at the archive (current) | 60 late | 60 late | Correct | Correct |
| The timestamp, plus the lowest offset of earlier arrivals | Correct | Correct | 60 dropped | 1,739 dropped |
| The same, if later arrivals confirm the offset | Correct | Correct | 60 dropped | Correct |
| `ReceivedAt`, plus the lowest offset of earlier arrivals | Correct | 60 late | Correct | Correct |

| Option | Why not |
|---|---|
| Count the release from an estimate | With timestamps, frames are released up to 3 s early after the source's stall. With `ReceivedAt`, a step of the wall clock releases them early |
| Use timestamps only for the age | No frame is early, but spectators lose valid frames that they get today. Confirmation also needs later arrivals, which do not exist yet when a frame with a delay of 5 s or less is read |
| Use `ReceivedAt` only for the age | No frame is early, but it omits the uplink. A step of the wall clock, or a failover to an origin with another clock, drops valid frames |
| Time the arrival before the sync | Safe, but it removes only the disk's latency, and the audit has no slow disk |
| Store the capture time, also in place of `ReceivedAt` | It changes the stored format or its meaning |
| Ask the active origin | The capture times are needed when that origin has failed |

**The fix** is to send two monotonic times with each frame of a delayed match: its capture, for the age, and its arrival at the origin, for the release.
Archive nodes would keep them in memory with the arrivals. An age at the time of sending omits the time in socket buffers, so the origin has to translate both
to the node's clock, rounding the capture down and the arrival up. A record has one encoding on the wire and on disk, so this needs a new version of
the append protocol, negotiated during upgrades. That changes the path that saves every match, and has not been built.

**Mostly fixed later** without a new append protocol, as [WA260](wa260-old-delayed-frames.md). It remains for the frames of an origin's last second, so the expected failure stays. Removing it was a mistake that a review caught.
