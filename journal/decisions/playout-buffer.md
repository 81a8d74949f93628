# The playout buffer

Status: current. Package: `web`.

## Problem

The live player had two mechanisms. A muted one held at most 100 ms, so jitter and batching showed as uneven motion. With sound,
one offset served both tracks, but each frame took the offset of its own arrival, and sound left for the page at once. When the
offset jumped, sound that was already scheduled kept the old one, and its pictures got the new one. The offset also ended at 1.5 s,
and later pictures were drawn anyway. [A check](sound-check.md) saw the tracks 0.3 s apart, and 1 s of gaps in the sound.

## Design

`PlayoutClock` is a piecewise linear function from timestamps to local times. A track that outputs a timestamp commits it, and the
function changes only after the last commit. Sound waits in the worker until about 0.2 s before it is heard, so little is committed.

| Event | Response |
|---|---|
| A frame needs more delay, or the highest need of 16 s expires | The speed changes, in proportion to the error. WSOLA keeps the pitch, and is transparent at speed 1 |
| A picture is late while sound plays | It is decoded and not drawn |
| Sound is late, or a picture while no sound plays | Both tracks stop at the last commit, and continue together |
| Frames that were captured before the join | Drawn on arrival, without sound. They do not set the delay |

Frames wait encoded, because a hardware decoder lends few pictures. They enter the decoder ahead of their time by its measured
latency, which covers B-frames and decoders that hold pictures. That replaced two fixed lead times.

| Option | Why not |
|---|---|
| Draw late pictures | That is the fault |
| Stop the sound for a late picture | That was the 1 s of gaps. Commentary matters more than one picture |
| Always buffer 1.9 s with sound | Two thirds of the viewers have fast links |
| Decode a fixed number of pictures ahead | The decoder's input then pauses with the link, and its idle flush would discard B-frames |
| Predict a keyframe's arrival from its first chunks | One burst of jitter multiplies the prediction tenfold |

## Slow motion

At 800 kbit/s, a GOP arrives as a keyframe and 0.75 s of motion. At its true speed, that leaves the picture frozen for 72% of the time. The old muted
player drew those frames as they arrived, which was an accidental slow motion, and froze only while a keyframe arrived. A muted player now does so on purpose:
it draws the keyframe at its arrival, and raises the delay to its limit over the expected length of the run. It does this only while the relay drops
frames, because a source that pauses has the same gaps. Sound cannot skip, so an unmuted player keeps the true speed.

## Measurements

`tuvalo-bench playback`, single runs of 25 s, three or four at a time on four cores. Each cell has the earlier player, then this one. Times are in ms.

| Silent | Frozen, % | Unevenness | Added delay | With sound | Highest sync error | Gaps in the sound | Frozen, % |
|---|---|---|---|---|---|---|---|
| `clean` | 0, 0 | 7, 3 | 10, 81 | | 110, 26 | 0, 0 | 0, 0 |
| `batch_100` | 0, 0 | 9, 2 | 38, 89 | | 107, 29 | 0, 0 | 0, 0 |
| `batch_200` | 0, 0 | 45, 4 | 60, 189 | | 244, 26 | 0, 0 | 0, 0 |
| `jitter_300` | 0, 0 | 116, 4 | 60, 417 | | 398, 28 | 40, 0 | 0, 0 |
| `rate_1500` | 12, 0 | 33, 49 | 64, 569 | | 139, 31 | 0, 0 | 12, 19 |
| `rate_800` | 49, 17 | 275, 866 | 19, 324 | | 389, 25 | 0, 0 | 68, 72 |
| `rate_500` | 91, 87 | 257, 611 | 14, 114 | | 122, 19 | 262, 122 | 98, 98 |
| `slowdown_1200` | 7, 0 | 28, 50 | 38, 796 | | 195, 30 | 411, 625 | 16, 20 |
| `slowdown_250` | 41, 40 | 11, 6 | 43, 1,230 | | 92, 32 | 5,446, 5,456 | 43, 46 |

With keyframes of half the size, the frozen share at 800 kbit/s went from 10% to 0%, and at 500 kbit/s from 46% to 29%.
On eight generated links (`--generated 8 --seed 77`), which were not used for tuning, the frozen share went from 0 to 24% to at most 2%. The unevenness
went from 28 to 114 ms to at most 7 ms on the four links that carried 27 fps or more, and to 21 to 77 ms on the others. The delay rose by 0.25 to 0.65 s.

What is worse or unchanged:

- With sound, a picture that is late while the delay rises is not drawn, so the frozen share is up to 7 points higher.
- At 800 and 500 kbit/s, what remains frozen is the GOPs whose keyframe the relay did not complete. No buffer can show those.
- The gaps in the sound of `slowdown_1200` and `slowdown_250` are not the player's: the relay had filled the link's queue at the old rate, and packets arrived up to 0.9 and 6.5 s after their
  capture. The first gap is longer than before, probably because the buffer was shallower when the link slowed down.
- One run with sound had 8 pictures up to 56 ms early, for 0.25 s after the audio device of the busy host had skipped 30 ms.

## Wrong guesses

- The first version skipped 3 frames in CI's failover test, on a host that lost up to 59% of its CPU time. The worker discarded the older pictures once one had waited
  200 ms for the page. That had cost nothing while frames were decoded only as the page took them, but a buffer keeps decoding by its clock. A muted picture now waits for 1 s.
  The failover had also left a delay of 1.5 s for 16 s, which a stall of 0.45 s would turn into stale pictures, so a muted player on a fast link now buffers for at most 0.5 s of jitter.
  The table above precedes that limit. With it, three new seeds each had an unevenness of at most 5 ms on `clean`, `batch_100` and `jitter_300`, and `clean` added 64 to 83 ms.
- A property test on random links found two faults of the first version. Packets that arrived during a pause were played by the previous clock
  after it, up to 1.2 s from their pictures. The first picture after a pause was exempt from the check for lateness.
- With three frames per write, the delay with sound was 390 ms for arrivals within 116 ms. The buffer was not the cause: the page's lead
  time kept the longest wait that it had ever seen, which is that of the `AudioContext`'s start. It now forgets after 10 s.
- The peak of the decoding time made a clean link add 100 ms, because one stall of the host counted for the whole window. Two slow pictures in a row are needed now.
- A headroom of a tenth of the jitter, over 12 s, let a larger keyframe exceed the delay every few GOPs. At 1,500 kbit/s with sound, the frozen share rose from 12% to 20%.
