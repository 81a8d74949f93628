# Replay as segments from relays

Status: current. Package: `internal/relay/replay`.

## Problem

Every replayed byte passed through a coordinator. The cluster refused replay number 1,537, and 900 downloads cost small coordinators
their quorum. Exports were Annex B, which has no timing. The page held one response open per player, so six paused tabs used up the
browser's connections to the site.

## Decisions

Only the first option in each row was built. replay-downloads.md and replay-playlists.md later changed the MP4 download and the pass.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who cuts segments | Each relay, from the archive's keyframe index. The rule looks only at a keyframe and its predecessor, so relays agree without talking | Storing segments: a second copy or a new disk format, and old matches would have none |
| How they stay immutable | The name holds the frames and the end time, which determine the bytes | Numbers: a node that returns with unacknowledged frames can fill a gap even in a finished match |
| When a live gap is final | Once more frames follow it than a publisher buffers | A timeout: the resend buffer is bounded in frames and bytes, not in time |
| Lost frames in HLS | A listed segment that answers 410 | `EXT-X-GAP`, which players skip silently |
| What the pass holds | The incarnation and an expiry. Relays look up the rest | The whole assignment: URLs would change with each epoch, and go stale when a match moves |
| Cache | An LRU that counts entries in use | A cache library: it evicts what slow viewers still hold, so memory has no bound |
| MP4 download | One scan for the sample sizes, then any range from cached segments | Sizes from the archive's index: three-byte start codes make H.264 samples larger than their payloads |
| The page's decoder | WebCodecs, with a small fragment parser | Media Source Extensions: the `frame` event needs each frame's ID and layer |

The scan is the price of `Range`: an hour at 2.5 Mbit/s has its first byte after 9 s on one core, and after 6 ms once scanned.
`tuvalo replay` needs none, because it writes the index last. It reads protocol messages, which keep the payloads byte for byte and
include a live match's last GOP, and so bypass the cache.

## Surprises

- A `<video crossorigin>` that is redirected to another origin did not load from a cluster without credentials. Pages use the ticket's URL.
- ffmpeg opens every backup stream, and logs an error when it cannot reuse a connection for the next host. Its output is right.
