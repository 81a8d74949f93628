# Browser player

Status: partly superseded by [the playout buffer](playout-buffer.md). Package: `web`.

## Where pictures are drawn

The WebSocket and the decoder run in a worker, because Chromium stops reading a socket whose thread is blocked, and
the relay would take a busy game for a slow link. Two places to draw were considered; only the second was built.

| Option | For | Against |
|---|---|---|
| `OffscreenCanvas` in the worker | Video continues while the page is blocked | A canvas can be transferred once, so each restart needs a new one, and the page never sees a picture |
| Transfer each `VideoFrame` to the page | The age check directly precedes the drawing, and a game can use the picture as a texture | A blocked page skips pictures |

At most two pictures are in flight and one waits, so a blocked page cannot exhaust a decoder's output buffers. The
page and the worker have different clock origins. The worker bounds the offset with the estimator that it uses for
relays, so the age that the page computes is still never too low.

## Slow decoders

A chunk is acknowledged when the decoder's queue has room. With a decoder limited to 10 frames per second and no
bound on the queue, the relay still sent all 2.5 Mbit/s after 60 s, and every picture was stale. With the bound, it
sheds frames and pictures keep being drawn.

The relay's deadline applies to the acknowledgement, and the frames queued after that point still take time. The
first version queued three frames, and its pacer could add 100 ms to a frame that was already near the deadline. The
queue now holds two, and a frame older than 1.5 s is not paced. Such a viewer stays close to the 2 s limit.

## Agreement with the Go client

Scripted sessions cover only the cases that someone thought of. The tests therefore also drive both state machines
with the same random inputs and the same jitter, and compare every message and deadline. The first run found that
JavaScript rounded the clock drift at each sample and Go did not, a difference of 1 µs. When the Go publisher gained its
backoff between origin changes, the comparison failed until JavaScript had it too.

## The Chromium tests

The tests wrap `drawImage` instead of trusting the player's events, and read the wall clock, which the player does not
use for ages. Three deliberate defects each failed a test: no age check, an unbounded decoder queue, and one base
frame per GOP withheld from the decoder.

A wrong guess: that the archive clamps a replay's start. It refuses a start beyond its end, so a seek past the end
stopped the player with an error. The player now clamps to the extent of the latest response.

## Decoders that hold pictures

The player assumed one picture per frame. With a decoder that holds four, a keyframes-only viewer drew nothing, because
each picture left the decoder 8 s late. Chromium's software decoder also holds H.264 pictures once dropped T1 frames leave
gaps in the picture order, unless the SPS rules out reordering.

| Option | Result |
|---|---|
| Fall back to the software decoder | Not built: it costs a phone's battery, and that decoder holds pictures too |
| Flush after each keyframe at the `keyframes` level | Not built: a flush demands a keyframe next, and a short GOP start or a stopped encoder has the same problem |
| Flush when idle, and decode the GOP's base frames again if a delta frame follows | Chosen for live. The idle timeout grows with that cost, which bounds the extra work to 100 frames per second |
| Add `max_num_reorder_frames` 0 to the SPS | Chosen too, because a steady stream is never idle. Alone, it makes each base frame's picture appear before the next frame. It is in the player, so that it covers every publisher and old recordings |
| Pace a replay's pictures instead of its frames | Chosen for replay, which then needs no flush before its end |

## Colors

| Source | Gray 16, gray 235, and 32,192,64 were drawn as |
|---|---|
| Canvas, VP8 and VP9 | 0, 255, and 22,204,63 |
| ffmpeg, untagged VP8 and H.264 | 16, 235, and 20,169,63 |
| ffmpeg, H.264 tagged as full-range BT.709 | 0, 255, and 20,205,63 |

A wrong guess: that a tag in the bitstream suffices. Chromium ignores VP9's, and the last row's, which lacks primaries. With `color_space` in
StreamConfig, every channel is within 4 of the source. An untagged stream is declared BT.601 at every size, which is what ffmpeg
writes and reads. A browser's encoder reports its color space only with a frame, after Publish is due, so the publisher
encodes one test frame first. Chromium converts GPU and CPU canvases on different paths, and a game's canvas may have no
context yet. The test frame and every picture therefore pass through one canvas of the publisher's own, which costs 0.3 ms per
720p picture without a GPU. Headless Firefox 153 outputs RGB pictures that it converted as limited range, whatever the
configuration or the bitstream says, so the player cannot correct them.
