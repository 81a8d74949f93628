# Downloads that are slow, resumed or long

Status: current. Package: `internal/relay/replay`.

## Problems

1. Each download of `replay` or `recording` kept one response from an archive node open, and read it at the client's pace. 500 downloads
   at 1 Mbit/s pinned 1.9 GB of kernel receive buffers. In the new test, 500 stalled downloads held 336 archive connections.
2. `recording.mp4` had its index first, so every byte moved when a live match gained a segment. `curl -C -` gave a file that ffmpeg rejected.
3. That index needs the size of every sample, so a relay read the whole match before the first byte.

## Batches

A download now asks for a batch of frames, reads it completely, and only then writes to its client. The batch counts against the replay cache.

| Option | Result |
|---|---|
| A small `SO_RCVBUF` on archive connections | Not built. It keeps one descriptor and one open file on the archive node for each download |
| Batches through the cache for all downloads | Not built. The fault tests' final replay would then prove only that a relay remembers the frames |
| Batches sized by the client's rate | Not built. Every client looks fast while its socket buffer fills |
| Two sizes, chosen by the number of downloads | Chosen: 2 MiB while those fit in a quarter of the cache, and otherwise 128 KiB |

With 500 downloads offered at 1 Mbit/s for 10 s to a relay with `GOMEMLIMIT=512MiB` (single runs on loopback):

| Version | Admitted | Relay's sockets | Receive buffers | Send buffers | RSS |
|---|---|---|---|---|---|
| One response each | 500 | 1,003 | 132 MiB | 87 MiB | 239 MiB |
| Batches, and replays counted in socket memory | 341 | 387 | 0 | 51 MiB | 227 MiB |

An hour at 2.5 Mbit/s (1.1 GB) takes 3.4 to 3.5 s as `recording` on loopback, and took 3.6 s as one response (single runs). A download with
small batches gets 128 KiB for each round trip to the archive node, which is 35 Mbit/s at 30 ms (calculated).

The MP4 reader used to look its segment up in the cache for every 32 KiB. From reading, a few hundred slow downloads at different positions would
evict each other's segments, and each lookup would load one again. It now keeps its batch until that is sent.

`maypok86/otter` does not replace this cache, for the reason in replay-segments.md: it evicts what a slow client still holds, so the memory has no
bound. It does hold the coordinators' playlist attributes, which nobody pins.

## A file that can be resumed

curl sends no `If-Range`, and follows a redirect anew for each attempt. The server sees only an offset, so the bytes at an offset must be
compatible between all versions of a file, including the one after the match has ended.

| Option | Why not |
|---|---|
| Redirect to a fixed version, and refuse offsets while the match is live | A download that begins during the match and resumes after it is still corrupt |
| Refuse a live match's file without `to` | It breaks a documented command |
| The index last, and one `mdat` | The size of that box changes. Resuming a complete earlier file leaves its old index in the middle |
| A fragmented file for finished matches too | Browsers and editors read every fragment before they can seek |
| Fragments that one box header later turns into an ordinary file | Chosen. OBS's "hybrid MP4" recordings use the same idea |

These were rejected by reasoning, and only the last was built. The price is 16 bytes for each frame (0.2% at 2.5 Mbit/s),
and an index at the end, so a finished match's file cannot be played from a pipe. `recording` and HLS can.

An interrupted match's file includes its last GOP, because most such matches never continue. If one did, in the same
epoch, that GOP's fragment header grew and moved its frames, so a download that had reached it resumed into a corrupt file.

| Option | Why not |
|---|---|
| Omit the last GOP until the match ends | The file of every match whose encoder died would silently lack saved frames |
| Refuse offsets in a match that has continued | A relay can learn of the new frames before the record says so, and players seek by offsets |
| One fragment for each frame | Chosen |

The file of 36,000 frames grew by 1.2%, from 320 to 324 MB. In three alternating runs on loopback and shared cores, its
download took 1.67 / 1.71 / 1.89 s instead of 1.60 / 1.55 / 1.72 s, and its first byte 51 to 54 ms instead of 44 to 46.

No layout survives the backfill of a gap, so the growing file is refused while an interrupted match has such a gap.

## First byte

Archive nodes now index each frame's timestamp, kind and MP4 size when they store it (17 bytes). replay-segments.md had rejected this because the size of
an H.264 sample depends on its start codes. Searching for those with `bytes.Cut` runs at 6 GB/s, against 0.7 GB/s for the library's function, so the path that saves frames can afford it. Padding each fragment to a bound
would have needed no index, but no bound holds for pictures of many tiny slices.

Time to the first byte of one hour of 720p at 2.5 Mbit/s, in three alternating runs of a whole local cluster on 8 cores, with a cold relay and a warm page cache:

| Version | Runs |
|---|---|
| Read every segment | 1.97 / 2.08 / 1.32 s (9 s had been measured on one core) |
| From the index | 0.07 / 0.08 / 0.10 s |
| A recording of the earlier release, which the archive node reads locally | 0.24 / 0.24 / 0.28 s |

The last row is bound by the disk when the frames are not in the page cache. Writing those samples back was left out, because a full disk must still serve replays.
