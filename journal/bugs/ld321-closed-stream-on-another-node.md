# LD321: A closed connection lost the race to its encoder's next one on another node

**Found by** a model, from reading the fix of LD106, and then confirmed on real processes. Ten encoders reconnected to a second ingest node during an outage of 24 s.
With one coordinator 3 recordings lacked accepted pictures, and with three coordinators 7 did.

**Cause.** Only the streams of one node requested their grants in order. If the running connection won, the closed one got `encoder_active` until it gave up.

**Fix.** A stream that met an outage before its first frame, and is still connected, requests its grant 2 s after a coordinator's first answer. A closed one requests it without that delay, and publishes its backlog at once.

**Test.** `TestOnlyAClosedStreamRequestsItsGrantDuringAnOutage` failed before the fix. On real processes, 0 of 40 recordings lacked a picture, after outages of 11, 14 and 24 s.

**Cost.** Such a stream starts 2 s later, so its viewers may have to wait for the next keyframe.

**Failed attempt.** At first only a stream whose whole check had timed out waited. After an outage that ended during the second connection's check, 4 of 10 recordings still lacked the first one's pictures.

**Rejected.** A closed stream that waits until the running one ends would be recorded in the wrong order, and could replace the encoder during a stall.

**What remains.** The nodes share no state, so the order rests on time. The closed stream still loses if its node needs over 2 s longer to get a grant (`TestKnownBugLD321ClosedStreamOnANodeWithALongerOutageIsRefused`),
or if the encoder reconnects just after the outage. Two closed streams on different nodes can be recorded in either order.
An epoch cannot be inserted before another, so a complete fix would have to hold a running encoder back for as long as any ingest node is unreachable.
