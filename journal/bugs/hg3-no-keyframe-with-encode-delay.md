# HG3: joiners got no keyframe from a delayed encoder

**Found.** By an independent model tester, on the live path. When frames reached the relay over 500 ms after their capture, a
joiner of a long GOP got 0 of 600 frames.

**Cause.** The relay took every such frame for part of a backlog, which might still bring a keyframe.

**Fix.** The ring counts old frames as a backlog for at most 2 s. Whether it has a source now follows from the newest frame's
arrival, not from its capture.

**Test.** `TestJoinersOfIrregularStreamsGetAKeyframe` failed with delays of 600 ms, 1 s with jitter, and 1.5 s.

**Rerun.** In `live/joiner_gets_no_keyframe_with_encode_delay.py`, the joiner got 532 of 600 frames, and 600 in the control.

**Cost.** The first viewer of such a stream on a relay waits those 2 s before the request.
