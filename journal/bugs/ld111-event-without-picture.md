# LD111: `finish()` succeeded although an event was never sent

**Found by** an independent model tester. A publisher continued a match only to send its result.

**Cause.** Events wait for the first keyframe, and the End ignored them.

**Fix.** The browser's `finish()` captures a picture. If there is still none, both state machines report the events as unsaved. Go has no picture to capture, so it only reports.

**Tests.** `TestEventsWithoutAKeyframeAreReportedAsUnsaved` and `publisher_event_without_keyframe.txt`. In Chromium, the viewer and the replay got the event.
