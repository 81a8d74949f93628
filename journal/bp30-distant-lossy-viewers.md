# BP30 (open): distant viewers with packet loss miss frames

**Found by** runs on kernel links for the [scheduler's rewrite](scheduler-rewrite.md#distant-fast-viewers).

**Cause.** That entry blames TCP's recovery, but a sender can do better. The scheduler's model had 300 viewers with 1.5 times the bitrate and a round trip of 300 ms.
With 1% loss 23 of them missed frames, and with 2% 94. **None did if every frame after the first was sent at once.** In the traces that were read, an early loss slows TCP's start.
The scheduler takes that for the link's rate, withholds the frames that it predicts to be late, and at last reduces the link. A slow link looks the same until its queue shows.

**Attempt.** While TCP showed loss but less than 25 ms of queue, a link that was not reduced got frames at 1.5 times the bitrate whatever the prediction, and gained no slow time.

| Variant | Fast viewers that miss frames, at 1% / 2% | Of 1,800 weak viewers with short queues, those with a late frame |
|---|---|---|
| Unchanged | 23 / 94 | 2 |
| The rule | 13 / 41 | 6, and `TestJoinersWithAStandbyHaveNoViolation` fails |
| Not in a frame's last 300 ms | 13 / 41 | 4 |
| Up to 300 ms of queue, and a larger window | 3 / 13 | Not run. Weak lossy viewers got 107 stale frames instead of 5 |

Weak lossy viewers also reconnected a fifth more often with the rule. No variant ended the bug, and each made more frames late, so none was kept.

**Left to try.** A client could declare that it obeys Deadline. The relay could then send to it without a prediction until a queue shows.

**Test.** `TestKnownBugBP30PacketLossCostsDistantViewersFrames` is its expected failure.
