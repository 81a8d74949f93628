# Playlists that strict players accept, and passes that end

Status: current. Package: `internal/media/hls`.

## Playlists

Shaka Player played nothing without `CODECS`. The other faults were found by comparing successive playlists with RFC 8216.

| Question | Chosen | Rejected, and why |
|---|---|---|
| `TARGETDURATION`, which must not change | Always 10 s. A longer segment is split, and a longer pause is a discontinuity | The declared keyframe interval plus 1 s. `tuvalo publish` declares its input's first GOP, so a scene cut would split every later GOP into segments without a keyframe, for the life of the recording |
| `BANDWIDTH`, which must be the peak segment bit rate | An archive node computes it from its index, and a coordinator keeps it for 10 s. The test finds it within 1% of the segments' real peak | The configured bitrate, which files and OBS do not have. A redirect to a relay's playlist: after it a browser sends `Origin: null`, which a cluster without credentials refuses |
| An interrupted match | No end tag, and no last GOP in the playlist. `index.json` and the MP4 file have that GOP | Listing it: an encoder can return with its grant and continue the same GOP, and the archive keeps no record of earlier interruptions |
| Too few archive nodes | The relay's previous playlist, or 503 | What one node holds. It can be shorter than before, or longer by frames that were never saved |

The fixed target duration has two costs. HLS players start three target durations behind a live match, so 30 s instead of 6 s. A playlist also
changes more often than every half target duration, which section 6.2.1 forbids; following that would only add delay.

Shaka does not tell the `<video>` element the final duration when a playlist gets its end tag. The first version of the test waited for that.

## Capture limit

A pass lasts six hours, so a token of 3 s gave the live edge for that long.

| Option | Why not |
|---|---|
| Let the pass expire with the token | A download or a paused player of a live match would fail after minutes |
| Sign a highest timestamp | Timestamps omit the pauses between epochs, and an encoder may let them run slower than the clock |
| Let each relay remember what it had listed at the limit | A relay that first sees the match later knows nothing |
| Index when each keyframe was stored | Chosen. That is never before the capture, so a repair or a rebuilt index errs toward a 401 |

## Coordinators

A relay looked the match up every 10 s, and waited 4 s for each paused coordinator. A lookup now runs in the background, and requests wait for
its first 500 ms only. With the one coordinator paused for 25 s, the slowest cached segment took 0.51 s instead of 4.0 s.
 A pass names the archive nodes, because a viewer who fails over reaches a relay that has no earlier answer. replay-segments.md had
kept the assignment out of the pass. The epoch still is, until the match is finished, and a stale replica set is detected from the archive nodes' answers.
