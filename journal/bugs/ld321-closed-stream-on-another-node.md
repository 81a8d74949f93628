# LD321: A closed connection lost the race to its encoder's next one on another node

**Found by** a model, from reading the fix of LD106, and then confirmed on real processes. Ten encoders reconnected to a second ingest node during an outage of 24 s.
With one coordinator 3 recordings lacked accepted pictures, and with three coordinators 7 did.

**Status.** Open. The one attempted fix was reverted, because it lost data in other cases.

**Cause.** Only the streams of one node request their grants in order. If the running connection wins, the closed one gets `encoder_active` until it gives up. Two closed streams on different nodes can be recorded in either order.

**Test.** `TestKnownBugLD321ClosedStreamLosesTheGrantAfterAnOutage` shows the common case, and `TestKnownBugLD321ClosedStreamOnANodeWithALongerOutageIsRefused` the one that no fixed delay solves.

**Failed attempts.**

1. A connected stream whose whole check had timed out requested its grant 2 s after a coordinator's first answer. After an outage that ended during the second connection's check, 4 of 10 recordings still lacked the first one's pictures.
2. Every connected stream that had met an outage before its first frame waited like that. Then 0 of 40 recordings lacked a picture, after outages of 11, 14 and 24 s.
   But an independent model tester found that an encoder accepted just after a coordinator's restart of 0.5 s held no grant for 2 s, in a healthy cluster. A standby encoder took its match (6 of 6 streams),
   a reconnection to another node lost all 36 pictures of the first connection (5 of 6), and a waiting viewer missed the first GOP (6 of 6). Release 1.0.0 did none of that.

**Next design, untested.** The tester suggests waiting before `AcceptStream` instead of after it if a coordinator answers during the check, and checking again afterwards, so that no frame is accepted without a grant request. The delay should also end when the stream does.

**Rejected.** A closed stream that waits until the running one ends would be recorded in the wrong order, and could replace the encoder during a stall.
An epoch cannot be inserted before another, so a complete fix would have to hold a running encoder back for as long as any ingest node is unreachable.
