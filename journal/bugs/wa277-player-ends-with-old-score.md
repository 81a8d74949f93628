# WA277: A live player ended with an old score

**Found by** an independent model tester. The player was hidden or paused at the end, or the game's uplink was down.

**Cause.** Missed events were recovered only from the repeats after a keyframe, and none follows the end. A relay's ring also expired events after 2.1 s.

**Fix.** Both publishers repeat the latest events before End, and send those repeats live however late they are. A ring ages its events only by later frames, so the last ones stay for a viewer that resumes.

**Tests.** `TestFinalEventsAreLiveAlthoughTheMatchEndsInAnOutage` on seeded uplinks, `TestEventsExpireOnlyAsFramesFollow` and `publisher_still_picture.txt`. In Chromium, all three triggers ended with the final score.

**Rejected.** Reading the last segment needs the `replay` scope. Keeping the last 16 event frames for good would give joiners replaced values.

**Cost.** One more frame for each key in a match. WA330 remains for a viewer without a connection.

## Failure of the first fix

A second independent model tester paused a viewer, changed the score during a still picture with sound, and ran `tuvalo end` 3.5 s later. The player ended with the old score.
Only the publisher's own End repeats the events, and the audio frames had aged them out of the ring.

A ring now also keeps the latest event frame of each key, and a viewer that has missed evicted events gets those first. That is at most 16 frames, or 18 kB, per ring, outside its budget.
The tests are `TestResumedViewerGetsTheLatestEvictedEventOfEachKey` and `TestEvictedEventsOfAnEarlierEpochAreNotSent`.

**Rejected,** by reading. Repeats on a timer would have to come more often than the usual keyframes, in every match. Sparing those frames from eviction would keep every later event too, and send joiners replaced values.

## Regression of the second fix

A third independent model tester stopped a relay for 15 s of a still picture, during which the score changed. A viewer that then joined got the replaced score, because the ring kept it across the hole.
An evicted event that precedes a hole is no longer sent (`TestEvictedEventsBeforeAHoleAreNotSent`). The cost is that a resumed viewer also waits for that event's next repeat.
