# BP2 (narrowed): frames arrive late on slow links

**Found by** the scenarios `short_queues` and `token_buckets`, and by the sweep for [BP1](bp1-motion-after-still-picture.md).
[Late frames](../decisions/late-frames.md) has the earlier work.

**Causes and fixes.** Traces of the link model showed four causes besides the outdated rate of [BP48](bp48-still-pictures-prevent-recovery.md).

| Cause | Fix |
|---|---|
| A sample counted at most 2 s, so a chunk that took 7 s showed over three times the link's rate | It counts from the write |
| Heartbeats queue up behind a write that takes seconds, and no acknowledgement counts them. The link seemed idle while it held a second of them | Predictions include them |
| A sample below the estimated round trip did not replace the least one, so the estimate rose again at once, and the rate with it | It replaces it |
| The least window of 4,500 bytes overflowed the queue of a narrow link | It adds at most 150 ms to the response time |

The sweep had random still pictures of 30 bytes, and 480 viewers in each row, half of them on TCP. They ignore Deadline.

| Link | Late frames before | After |
|---|---|---|
| 0.1 to 1 times the bitrate | 2 | 0 |
| 28 kbit/s to 0.1 times the bitrate | 348 | 22 |
| 8 to 28 kbit/s | 16,027 | 357 |
| Slows from 5 times the bitrate | 98 | 6 |

**Tests.** `TestStillPicturesMakeNoFrameLate` and `TestNoFrameIsLateBehindTheQueueOfANarrowLink` failed without the fixes.
Of 600 viewers at 75 to 90 kbit/s behind a small token bucket, 1 gets a late frame instead of 10.

**Rerun.** With a quarter of their viewers, `short_queues` and `token_buckets` had no violation before or after, and no efficiency fell by over 0.003.
Neither had a scenario of slow sockets with 6% of its viewers. These viewers obey Deadline. On kernel links of 60 to 90 kbit/s with a queue of 200 ms,
80 of them reconnected 14 times instead of 45.

**Cost.** In the model, links of 30 to 100 kbit/s with a deep queue get 2.8% fewer frames, and wider ones up to 2% fewer.
On kernel links, the efficiency of the former was 0.50 instead of 0.52.

## What remains

**Behind a token bucket, no sender can do better without Deadline.** Take a fast viewer that resumes with a backlog of 1 s, and a slow one whose full bucket
holds that backlog. Both acknowledge the same bytes at the same times until the bucket is empty. The fast viewer is owed every frame, so the relay
must have the next round trip's frames in flight by then, and a slow enough link makes those late. Only the viewer can refuse them.
In the model, 53 of 1,200 weak viewers that resume within 4 s of their join and ignore Deadline get a late frame, before and after these fixes.
That audience also has links without a bucket, whose clients claim a fast link. In a later sample of 2,000, 131 got one. Of the 65 that were listed, 62 had a bucket
that holds a keyframe, and the other three had a queue of about one round trip.

`TestOnlyDeadlinePreventsALateFrameAtTheEndOfABurst` has the two histories. Both viewers are 200 ms away, join at 2 s and lose their relay from 3.5 to 4.5 s.

| | The fast viewer | The slow viewer |
|---|---|---|
| Link | Never limited | 500 kbit/s, after a burst of 500 kB |
| What the relay reads and writes, up to the last chunk of frame F | The same bytes at the same times | The same |
| If it completes F | Correct | F is late |
| If it withholds F | It is owed F and its successors | Correct |

A sender could postpone this F, but not every one: the fast viewer's frames must complete at the stream's rate, so on average one round trip of completed frames is
unacknowledged, and the bucket can end at any such moment. Those frames are late whenever their age plus the round trip times the stream's rate over the link's exceeds 2 s.
With an age of 1 s and 200 ms, that is any link below a fifth of the stream; with 1.6 s, below half. The safe default is to send the frame with a Deadline,
which the test shows to prevent the late receipt.

Two smaller remainders have no such proof. Both need a client that ignores Deadline, or a frame that has none.

- Below about 40 kbit/s, the headers of tiny frames and the heartbeats are much of the link. A lower floor for the rate removed over a third
  of those late frames, but cost such viewers on TCP a quarter of their frames. It was not kept.
- In a long still picture with frames of over 256 bytes, the stream's mean falls until they count as samples, which can overstate the rate.
  With stills of random sizes, 13 of 960 weak viewers got a late frame, against 8 of 480 before.

`TestKnownBugBP2FramesArriveLateBehindATokenBucket` shows the bug.
