# BP48: Still pictures kept a viewer from recovering

**Found by** an independent model tester, on the live path. A viewer with delayed acknowledgements lost about 5% of the frames
for a minute after its link had recovered. `3c65ee8` did not show it, and neither did `tuvalo watch`. It precedes the fix of BP1.

**Cause.** The acknowledgement of a 30-byte frame measures only jitter, so in each still picture the estimated rate fell below the stream's mean.
A link that was once reduced counted that as slow, and never left that state. Each return of motion then shed T1 frames at the low estimate.
Also, a link recovered by the time that it was busy, times at most four, so the fastest links recovered last.

**Fix.** A small write that arrives within 100 ms of the round trip no longer lowers the rate. Recovery counts the link's whole rate.

A held rate can be outdated. Alone, holding it gave 110 instead of 18 of 240 viewers a late frame if their link slowed.
So after 700 ms of small writes, the last chunk of a large frame waits for one large sample, which replaces the estimate.
For 4 s from then, the margins of a slow link apply in state full too.

**Test.** `TestStillPicturesDoNotPreventRecovery` replaces the expected failure, and adds stills of 500 bytes. Without the fix, 22 of its 32 cases fail.
`TestStillPicturesMakeNoFrameLate` covers the outdated rate. In a one-off sweep with random still pictures, 125 of 480 viewers
still missed frames in the last 30 s before the fix, and none after it. No viewer that was always fast missed one.

**Rerun.** On real processes, eight viewers with 30 ms of jitter read at 200 kbit/s for 4 s. Three missed 1 to 7 of the last 900 frames before the fix, and none after it.

**Cost.** A large frame after a still picture waits for an acknowledgement, which takes a round trip and up to 400 ms more.
That includes the keyframes of a still picture, if they are large. Before, it waited whenever it exceeded the window of the low estimate.
