# The playout buffer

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

## Wrong guesses

- A property test on random links found two faults of the first version. Packets that arrived during a pause were played by the previous clock
  after it, up to 1.2 s from their pictures. The first picture after a pause was exempt from the check for lateness.
- With three frames per write, the delay with sound was 390 ms for arrivals within 116 ms. The buffer was not the cause: the page's lead
  time kept the longest wait that it had ever seen, which is that of the `AudioContext`'s start. It now forgets after 10 s.
- The peak of the decoding time made a clean link add 100 ms, because one stall of the host counted for the whole window. Two slow pictures in a row are needed now.
- A headroom of a tenth of the jitter, over 12 s, let a larger keyframe exceed the delay every few GOPs. At 1,500 kbit/s with sound, the frozen share rose from 12% to 20%.
