# Ending a browser's broadcast during an outage

Status: current. Package: `web`.

`CanvasPublisher.finish()` closed the publisher when the End was not confirmed within 30 s. On /publish that discarded 193
frames that existed only in the page. The form then offered the same match ID, a second broadcast continued the recording
without notice, and its own end said that every frame was saved.

| Option | Result |
|---|---|
| A longer timeout | Not built: any limit loses the frames in a longer outage |
| No timeout | Not built: the manual promises a rejection after 30 s, and a game that awaits it would hang |
| Reject after 30 s, and keep the frames and the connections | Chosen. Existing callers see the same rejection and lose nothing. The page calls `finish()` again until it has an answer |

The page reports from the publisher's own counters. After a continuation it speaks only of its own broadcast, because it
cannot know what an earlier one lost.

Leaving the page is guarded by `beforeunload`, which covers reloads, links and closing the tab. Only Chromium was tested.
