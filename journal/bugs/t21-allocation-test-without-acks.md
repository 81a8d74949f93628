# T21: `TestFramesAndHeartbeatsOverTLSDoNotAllocate` waited for a withheld frame

**Found by** repeated runs on busy cores, once.

**Cause.** Its session reads no Ack, so the scheduler rightly stops sending once the test has taken about a second. Two inserted pauses of 700 ms made it hang, and two of 300 ms did not.

**Fix.** That session runs with a constant clock. It still sends the same frames and heartbeats, and must allocate nothing. It passes with two pauses of 1.5 s.

**Cost.** None.
