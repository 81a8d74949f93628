# Pacing and parsing the input of `tuvalo publish`

Status: current. Package: `internal/media/source`.

## A pipe may be live or recorded

Every input was sent at its timestamps, counted from the first frame. `ffmpeg -c copy` probes live MPEG-TS for 5 s and
then emits that much at once, so the burst became a permanent delay that the frame age did not show.

| 30 fps MPEG-TS with audio, after 12 s | Frames behind the encoder | Reported mean age, with a viewer's join |
|---|---|---|
| Before, remuxed to Annex B | 155 | 4 ms |
| After, remuxed to Annex B | 2 | 121 ms |
| After, remuxed to MPEG-TS, which ffmpeg interleaves in bursts | 10 | 334 ms |
| After, read directly | 1 | 138 ms |

| Option | Result |
|---|---|
| Treat every pipe as live | Not built: `cat FILE` would be sent at once |
| Live if a read blocks | Not built: so does a read from a transcoder or a download at three times real time |
| Play 10% faster while frames wait | Not built: a file would too, and 5 s would take 50 s to remove |
| Read ahead, and call the input live when its lead stops growing | Chosen |

The smallest offset of arrival time from timestamp is compared over three windows, because a download with stalls can
match in two. The tolerance is unavoidable: a source that is 1% fast and a transcoder at 1.01 times real time deliver the same
bytes at the same times. On virtual time, a source that is 1% fast waits at most 10 ms, and its age is right within 20 ms.

The match is created only after this decision or a timeout, so the first frames have true ages too. A wrong guess: that a
timeout of 2 s suffices. Bursts of 360 ms make each window last 720 ms, and the first frames were sent before the decision.

Segments of 2 s with true ages would never be shown, because each keyframe is already stale when it arrives. Such a source is
evened out, its age counts at most 500 ms of that, and the warning says so. A first limit of 1 s was too high:
a publisher that has fallen behind resumes only at a younger keyframe.

## Libraries

[input-containers.md](input-containers.md) says which parts of the MPEG-TS and Matroska parsing later moved out of them.

| Library | Finding |
|---|---|
| mediacommon 2.9.3 | Not used. It refuses AV1 with OBU extensions or an initial display delay, and H.264 with over 50 units per frame |
| mp4ff 0.64.0 | MP4, IVF, SPS, SEI, and the VP8, VP9 and AV1 headers. It does not expose the refresh flags that decide the layer |
| astits 1.17.0 | Tables and PES headers. Its demuxer drops a damaged frame silently, so packets are grouped before it |
| ebml-go 0.19.4 | Matroska and WebM, element by element |

## What real input showed

About 90 files from x264, libvpx, libaom, SVT-AV1, rav1e, Chromium and Firefox, also cut, concatenated and truncated, were
read. All frames, and the base layer alone, were decoded and compared with ffmpeg's pictures of the original.

- A hole of 6,000 bytes is 32 MPEG-TS packets, which the 4-bit continuity counter does not show. A lost packet alignment now counts as loss.
- Allowing H.264's `frame_num` to restart at 1, as a rare memory operation does, hid a lost keyframe. It now counts as a gap.
- Chromium's MediaRecorder writes Annex B into Matroska, without a configuration record.
- Chromium's two-layer VP9 stores each T1 frame in a reference slot, so its bitstream cannot prove that the frame is droppable.
- x264 ignores `open-gop` without B-frames.
