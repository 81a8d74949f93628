# The first OBS recipe lost frames and reported success

Status: superseded by [RTMP ingest](rtmp-ingest.md). Package: `internal/ingest`.

**Problem.** On three cores, the manual's recipe that encodes OBS's stream as VP8 published 563 of about 750 frames, with status 0.

**Cause.** libvpx starts a thread per core, and its threads wait for each other by spinning. With a cluster and the sender on the same
cores, ffmpeg fell behind real time, and the stream waited in its socket. When the sender closed the connection, ffmpeg's next write failed,
and it discarded that backlog. `tuvalo publish` saw only a pipe that closed between two frames.

| 25 s of 720p30 on three cores | Frames | CPU time of the recipe |
|---|---|---|
| libvpx's default threads | 684 | 39 s |
| `-threads 1` | 751 | 15 s |

**Fix.** The first recipe now copies OBS's stream, which [B-frames](input-b-frames.md) allow, and the VP8 recipe has `-threads 1`.
Any transcoder can still be too slow, and `tuvalo publish` cannot see the frames that never reach it. It
therefore warns when an input falls over 2 s behind real time (`TestInputThatIsSlowerThanRealTimeGetsAWarning`).
