# RTMP ingest

Status: current. Packages: `internal/ingest`, `internal/ingest/rtmp`, `internal/publish`.

## Problem

OBS needed one ffmpeg process per match as a bridge. It accepted any stream key, and had exited by the time OBS reconnected.

## One media pipeline

RTMP's audio and video messages are FLV tags, so they go to the FLV demuxer of `tuvalo publish`, and through its timeline, layers, filler removal, pacing and epochs.
Writing them into a pipe as an FLV file would have needed no change, but that demuxer has a buffer of 16 MiB for recovering from damage, which is 1.6 GiB for 100 streams.

## How much of gortmplib

The plan was to use its `ServerConn`. Version 1.0.7 supplies the handshake, AMF0 and all writing, but its reading side could not be used:

| Tried with its reader | Result |
|---|---|
| A message past 16,777,215 ms whose continuation chunks omit the extended timestamp, as older encoders send after 4.7 hours | `received type 2 chunk without previous chunk` |
| A chunk stream ID above 63 | Not supported |
| 2 MiB of input in chunks of one byte, before any stream key | 32 MiB of heap. From reading: each of 62 chunk streams may hold 10 MiB of data, and no limit can be set |
| Getting a tag's bytes (from reading) | `Read` returns parsed messages, whose encoder is private, and fails on an unknown codec. That would have meant a second pipeline |

So `chunks.go` reassembles messages. It checks a declared size before it allocates, and recognizes a repeated extended timestamp by its value.
`FuzzStream` ran 232,000 inputs through it and the media pipeline without a failure.

## When to refuse

| Option | Result |
|---|---|
| Accept, and ask for the grant once the codec is known | An ended match or a second encoder is refused in mid-stream, where an encoder sees mostly a disconnection. After a hang, the first keyframe waits up to 3 s for the grant, is too old for viewers, and OBS's next one is 8 s later |
| Get the grant before accepting | A stream with an unsupported codec would start the match |
| Poll the match's `stalled` field | It needs 3 s and a heartbeat even after a clean disconnection, and a spectator delay hides it |
| **Poll `GET …/publishable`,** which asks the origins as a grant would | The encoder starts when the match is free. Ingest nodes need not know of each other |

With ffmpeg, the viewer had half a second of the new connection 3.5 s after the old encoder was frozen, and 1.3 s after its ingest node was. If no coordinator answers, the stream is accepted and waits.

A refusal has the code `NetStream.Publish.Rejected`. OBS's librtmp logs the description of that code, and ignores the `NetStream.Publish.Unauthorized` of gortmplib.

## Smaller choices

- **A disconnection never ends the match.** OBS says the same goodbye when its operator only changes a setting, and an ended match cannot be published again.
- **One port for RTMP and RTMPS,** told apart by the first byte. `--require-tls` is off, because many hardware encoders have no RTMPS. It refuses before the client has sent its key. The default [has since changed](plain-rtmp-default.md).
- **TLS 1.2 is accepted here.** OBS uses Mbed TLS, which enables TLS 1.3 only from version 3.6.
- **Acknowledgements are sent only to a client that sets a window.** Data that reaches a closed socket causes a reset, which would discard the end of the stream. [HG159](../bugs/hg159-peer-bandwidth.md) later added one every 512 MiB.
- **Unsaved frames share 40% of the memory.** A publisher may keep 64 MiB, so an archive outage would otherwise take 6.4 GiB for 100 streams, and end their live video.

## The last frames before an end request

[An independent check](final-features-check.md) lost 9 to 15 pictures when `tuvalo end` with an `admin` token followed ffmpeg's exit. The request fenced the epoch at once.

The node does not hold half a second in steady state: the latency below is 4 ms. x264 emits its whole lookahead at the end of its input, and the pacer sends that
burst in real time. So the loss grew with the lookahead, and with a file that is sent without `-re`. The rejected options were judged from the code.

| Option | Result |
|---|---|
| Flush when the encoder disconnects | It only narrows the race with the request. A short file would reach live viewers as one burst, and a full queue hides the disconnection |
| Wait before the request commits anything | A publisher could restart the wait for ever by taking a new epoch |
| Wait after `end_requested` | That state closes the ledger, so the last frames would not be saved |
| **Commit `end_pending`, wait up to 3 s for the encoder to leave, and then commit `end_requested`** | New encoders are refused from the start, saving continues, and any coordinator completes it |

A `publish` token waits as long, but commits nothing first, because it may be refused. While an ingest node has a backlog of over 1 s, it polls `publishable` twice
a second, and `match_ended` makes it flush. Its queue then bypasses the rate limiter, which would have admitted only about 800 pictures in time.

These are the pictures in the export, with ffmpeg over RTMPS on loopback. The first two rows had three runs, and the others one.

| Source and token | Before | After | Duration of `tuvalo end` |
|---|---|---|---|
| 180 pictures from x264 `veryfast`, `admin` | 164, 167, 167 | 180 | 0.8 to 0.9 s |
| The same, `publish` | `encoder_active` | 180 | 0.8 to 1.0 s |
| A lookahead of 120 pictures, `admin` | 63 | 180 | 0.4 s |
| A file of 1,500 pictures without `-re`, `admin` | 14 | 1,500 | 0.6 s |
| `tuvalo publish` that keeps sending, `admin` | | | 3.2 s instead of 0.1 s |

A short file without `-re` can arrive whole before the node has its first grant. In one of six runs, the request then cancelled the schedule, and the stream was refused.
In a cluster with ingest nodes, a cancellation therefore waits 0.5 s first.

The wait has a bound, so an `admin` token still drops what cannot be saved in 3 s, such as the socket buffers of a long file that is sent without `-re`.
It also drops the frames after a change of format in the backlog, which need a new grant.

## Capacity

`experiments/rtmp-ingest` pins the node to one core of a shared AMD EPYC virtual machine. The senders, two origins, three archive nodes, a relay and a coordinator share two more.
Each stream is 20 s of 720p30 from x264 at 2.5 Mbit/s with AAC at 160 kbit/s, with TLS on both sides. Every frame was saved in every run.
The latency is from the sender's write to a viewer of one stream, so it includes the two busy cores.

| Streams | CPU | Peak RSS, MiB | Latency p50, ms | Latency p99, ms |
|---|---|---|---|---|
| 1 | 5% | 62 | 4 | 7 |
| 100 | 69%, 63%, 68% | 281, 281, 277 | 23, 39, 22 | 95, 134, 66 |
| 150 | 90%, 94%, 97% | 695, 403, 405 | 126, 122, 71 | 375, 370, 151 |

The default limit is 100 streams per core. Nothing was optimized.
