# Publishing what a player shows of a file

Status: current. Package: `internal/media/container`.

## The problem

`tuvalo publish` got several kinds of input wrong with exit status 0. MPEG-TS frames that span PES packets
were truncated, a discontinuity of 37 s became a pause, and aspect ratios, edit lists and Matroska's rotation were ignored.
4 KiB of damage ended Matroska and FLV input.

To find the rest, 315 files were read, written as MP4, and decoded by ffmpeg 9.0.2, and the pictures, their times (within 20 ms)
and the pixel aspect ratio were compared with ffmpeg's for the original. ffmpeg 5.1 and 9.0.2 and mkvmerge 74 made 263 of them, after the
new parsers were written. The other 52 are the test data of the project's Go dependencies, many of them without video.

| Result | 3c65ee8 | After |
|---|---|---|
| The same as ffmpeg | 168 | 252 |
| Different, without a message | 49 | 0 |
| Different, with a warning | 13 | 8 |
| Refused | 85 | 55 |

Six of the eight are edits that start between keyframes, one is cropped, and in one the step across a joint differs by two frames.
Six files from Chromium's MediaRecorder, tried later, were the same as in ffmpeg too.
The refused files have B-frames, another codec, encryption, zlib compression or no video.
The comparison found one wrong guess: that a Matroska pitch of 180 degrees mirrors the picture. ffmpeg ignores the pitch.

## MPEG-TS

The cause was the model that a PES packet holds whole frames. The video is now one byte stream, divided by the same code as Annex B,
and a PES header only gives a time to the first frame that starts after it. Latency is unchanged, because the start of the next frame
is in the packet that used to end the previous PES packet. astits now parses only the tables.

After a loss, the pending frame is kept only if its last packet was stuffed and no frame has ever spanned PES packets.
Always dropping it would cost the last frame of each segment in concatenated HLS, whose counters restart.

| Where the tables are | Result |
|---|---|
| Ignore packets until the tables arrive | The old behavior. It loses the first GOP, or everything |
| Seek back after finding them, as ffmpeg does | Not built: a pipe cannot |
| Ignore the tables, and take the first PID that looks like H.264 | Not built: the choice would depend on where a pipe starts, and a clock on another PID would be unknown |
| Hold packets until the tables name a stream that has data, and else go by content | Chosen. An ordinary stream is not held at all |

## Damage

ebml-go cannot continue after an error, so the demuxer now finds the elements and the library parses each. The harder part
is the frame in which the damage begins: its header is intact and its end is not. FLV's trailer shows that at no cost.
In Matroska only the following header does, and waiting for it would delay every live frame. It is therefore read only where it
already exists: in a file, within a cluster of known size, or in the read buffer. With one header checked, the seeded damage test
published a corrupt frame, and it still did with two. Requiring a listed track number in each block fixed that.

Each file below was damaged 450 times: 4 KiB of noise, of zeros, or cut out, at 150 offsets. The counts are the runs that published a
corrupt frame. No Matroska, FLV or MPEG-TS run ended in an error.

| Input | Before this check | After | The check |
|---|---|---|---|
| Chromium's H.264 Matroska, piped | 382 | 31 | Look at headers that are already buffered |
| MP4 | 230 | 0 | Hold a sample back until the next one's lengths are valid |
| Fragmented MP4 | 381 | 4 | The same |
| M2TS | 4 | 0 | Accept a packet only if the next sync byte is there, when it has arrived |

Files with a mean frame of 1.5 kB had at most 6 such runs in Matroska and FLV. Chromium's VP8, with a mean of 8.6 kB, had 136, because
4 KiB often lies wholly within such a frame, where only a decoder could notice it.

Zeros over the header of an MP4 fragment were at first taken for a last box of size 0. The rest of the file was lost, in 82 of
about 2,500 runs with zeros without even a warning. Zeros now end the input only if nothing else follows them, and are otherwise an error.

Matroska's optional checksum covers a whole cluster. It is not used, because it would drop the intact frames before the damage.

## Aspect ratio and rotation

| Option | Result |
|---|---|
| Warn | The old behavior for MP4 rotation. Every phone video would be shown on its side |
| Rewrite the SPS | Not built: it covers only H.264, and not rotation |
| WebCodecs' `displayAspectWidth` and `rotation` | Not built: it depends on each browser's decoder, and the size may change within an epoch |
| An optional field in the stream's configuration, applied when drawing | Chosen. The archive already stores the configuration, and an old player ignores the field |

## Edit lists

An edit that starts between keyframes needs earlier frames that are decoded and not shown, and neither the protocol nor IVF
or Annex B can say that of an H.264 frame. Sending them a microsecond apart would keep every expected picture, but would publish and
record video that its author had cut. The frames up to the next keyframe are skipped instead, with a warning.
