# BP49: Waiting viewers missed the first GOP of a live pipe

**Found by** two independent model testers, on the inputs. With `ffmpeg -re`, the viewers of a scheduled match missed its first 30 frames.

**Cause.** `publish` asked for its grant only once it had told a live source from a recording. That took at least 1.2 s, and 3 s
for a container that arrives in bursts of 1 s, so the first keyframe expired.

**Fix.** In an input's first second, the pacer's windows last 100 ms instead of 400 ms. An input that pauses for 400 ms after at
most 1.2 s of video starts before it is classified.

**Test.** All four cases of `TestFirstFrameOfALiveSourceIsSentWhileItIsFresh` failed before the fix.

**Rerun.** On real processes with four live containers, 10 of 20 viewers of a scheduled match missed a GOP before the fix, and none
after it. Viewers of a match that is not scheduled poll for it, and 10 of 20 still missed its first GOP, instead of 17.

**Cost.** An input that starts early counts as a recording for up to 3 s, in which its frame ages omit up to 1.6 s. An unsupported
feature after the first 300 ms is now found only when the match has started.
