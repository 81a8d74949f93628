# Encoders on slow uplinks

Status: current. Package: `internal/session/publication`.

## Problem

In `encoder_uplinks`, a dip of 3 s stopped a match until the run ended. The publisher saw that the roots lacked a frame captured
200 ms ago, blamed the origin, moved, and resent its whole buffer oldest first. That filled the uplink and caused the next move.
The move backoff only set the period of this cycle.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does the publisher learn its progress? | A Receipt from the origin | Socket queues, which a browser cannot read. Saved, which stops with the archive |
| Is the origin at fault? | Yes if the standby answers a Ping sent 300 ms into the silence, or if the roots lack a frame 200 ms after its *receipt* | Any age since capture, which includes the publisher's own queue |
| Who knows what to backfill? | The origin names its first missing range | The publisher, from Saved out of order. It needs a negative acknowledgement too, for frames that the origin had no room for |
| Where do frames after a hole wait? | They go to the archive at once, and only Saved waits | In the origin's memory. An encoder that dies would lose minutes of frames that had arrived |
| Where does live video resume after a move? | The standby keeps reporting its slowest root's position | Asking at the move, which costs a round trip |

The resend buffer's limit of 30 s became one of 7,200 frames, because backfill with a third of the link to spare takes twice as long
as the outage.

## Parameters

A model ran the real publisher and origins on modeled TCP (`uplink_model_test.go`). Each row has the same 400 random links: at least
1.5 times the bitrate, round trips of 10 to 250 ms, BBR or CUBIC, and a dip or an outage of up to 10 s. The columns count runs.

| Variant | Frames lost 3 to 7 s after the fault | Lost later | Moves in dips |
|---|---|---|---|
| First version: a window of 300 ms and two round trips, a skip to any timely keyframe | 11 | 3 | 6 |
| First version, practically without a window | 45 | 18 | 49 |
| A skip only to a keyframe under 0.9 s old | 5 | 2 | 6 |
| Also a window of 700 ms and one round trip, and one backfill chunk always allowed | 2 | 4 | 12 |
| Also a backfill queue of 50 instead of 100 ms. Chosen | 2 | 2 | 12 |

The differences between the last three rows are within the noise. The window grew for another reason: by arithmetic, any queue
longer than the window, such as one from another upload, would cut the frame rate. Its price is paid by a link that stays at 80% of
the bitrate, where 57% of the frames are live instead of at least two thirds. Stopping the backfill while a live frame is overdue
gained nothing more.

An origin's crash, pause or partition cost frames on 4 of the 400 links. The two that were examined had under 1.7 times the
bitrate, over 120 ms of round trip and a queue under 100 ms.

## Results on kernel links

`encoder_uplinks`, on 6 cores:

| Build, seed | Steady: frames missed | Dip: fps, longest freeze | Outage of 8 s: fps, longest freeze | Least saved |
|---|---|---|---|---|
| 8af61b8, 45 | 57,831 | 1.5, 69.6 s | 0.9, 71.6 s | 48% |
| Chosen, 45 | 0 | 29.6, 1.2 s | 26.6, 8.7 s | All |
| Chosen, 46 | 0 | 29.7, 1.1 s | 26.5, 9.0 s | All |
| Chosen, 47 | 0 | 29.3, 2.1 s | 26.6, 9.0 s | All |

`distant_uplinks` adds long round trips, a flapping link and three kinds of origin fault. The first version failed its seed 5 with one
match that needed 3.4 s to recover, which led to the limit on the keyframe's age. A later run of that seed lost a long GOP until
4.2 s after a dip. A traced rerun passed, but showed two weaknesses. Up to 400 kB of backfill went ahead of the forced keyframe, which then
arrived 1.5 s old: too late for distant viewers, but not late enough for anyone to request another. Backfill now restarts from one chunk,
and the origin requests a keyframe after a reference of that age. With both changes, not measured apart, seeds 5 to 7 pass.

Receipts are not free. With 700 matches of 150 kbit/s, two origins used 43 to 45 CPU seconds in 30 s instead of 39 (three alternating
runs, which include the release's other changes). Above 500 matches per origin, a receipt shares its write with the merged Saved.

## What went wrong

- **Stale missing ranges made the publisher give up unsaved frames, in three ways.** It dropped a saved frame before the receipt that
  stopped asking for it arrived. A paused origin sent a receipt of an earlier activation. And such a receipt survived the next
  Activate. The model found the first, and two of some thousand simulation seeds the others.
- **Without any backoff, roots that never advanced caused 43 moves a minute to one origin alone.** Each origin is now tried once per root position.
- **Frames lost about 40 s after a fault looked like a window that never reopens.** They are lost without a window too, on modeled BBR
  links, long after the backfill. The cause is not known, and no kernel run showed it.

## What remains

- An encoder that cannot emit a keyframe on request is live again only at its next periodic one.
- The publisher skips whole parts of a GOP. Shedding T1 first would give a smoother picture on a link just below the bitrate.
