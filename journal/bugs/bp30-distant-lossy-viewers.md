# BP30 (narrowed): distant viewers with packet loss miss frames

**Found by** runs on kernel links for the [scheduler's rewrite](../decisions/scheduler-rewrite.md#distant-fast-viewers).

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

## A lower bound for the rate

A failover made it far worse than the steady state. No relay had proven the link fast, so the viewer resumed without a rate, or with that of a slow link.
The fix corrects the estimate instead of overriding the decisions. If TCP has lost a packet without a queue, and shows neither a queue nor a backlog now, the path is not the
bottleneck. Beyond 160 ms, the rate is then at least 1.5 times the stream's, or what the congestion window carries.

These are the seeds of 100 that lose frames in a relay's pause, at 250 to 300 ms with 1% loss.

| Change, cumulative | Link of 1.5 times the bitrate | 4 times |
|---|---|---|
| None | 70 | 25 |
| The lower bound, also without a lost packet | 12 | 1 |
| No margin while it applies (not kept) | 12 | 1 |
| A second standby, and a claimed rate beyond 150 ms | 10 | 1 |
| The bound only after a loss without a queue (kept) | 10.5 | 1 |
| A silence timeout of 300 instead of 500 ms (not kept) | 12.5 | Not run |

Without the condition of a random loss, 19 weak viewers in the scheduler's tests got late frames, behind token buckets and short queues. With it, three audiences of 10,000 weak viewers
have the same 0, 3 and 13 violations as before, and the distant lossy one has 5 instead of 9. With 2% loss and no fault, 5 of 100 runs of 40 s still lose frames, and none with 1%.

**What remains.** The four traces that were read show repeated stalls of TCP or a late Pong, which the [arithmetic](../../docs/guarantees.md#distant-viewers) has no room for at 300 ms.
`TestKnownBugBP30PacketLossInADistantFailoverCostsFrames` shows that. `TestPacketLossAloneCostsDistantViewersNoFrame` and `TestDistantViewersLoseNoFrameInAFailover` have the fixed cases.
