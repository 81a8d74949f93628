# BP31 (open): a keyframe that takes 2 s on a fast link costs its GOP

**Found by** the scenario `variable_keyframes`, as [Which keyframes a link can carry](../decisions/large-keyframes.md) describes.

**No sender can deliver it.** The one failing stream of `TestKnownBugBP31VeryLargeKeyframesCostFrames` has a keyframe of 1,996,484 bytes, which takes 2.13 s
at 7.5 Mbit/s. It would be late, the frames up to the next keyframe cannot be decoded without it, and a second encode is ruled out.
The relay requests a new keyframe, in the model 2.2 s after the capture of the lost one.

**How close the scheduler comes.** For seven streams, the link's rate was lowered in steps of 5 ms of transfer time. Each lost its largest keyframe from 1,890 ms on.
The client would show it up to 1,940 ms, after the headers, 5 ms upstream and a round trip of 40 ms. The difference is the margin that keeps frames
from arriving late, so a sender without it could carry keyframes that are 2.6% larger.
