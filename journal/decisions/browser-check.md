# An independent check of the player, the pages and WebM

Status: current. Package: `internal/relay/replay`.

Model-written, by a model that had written none of the code. Headless Chromium 156 and Firefox 153 used `tuvalo up` with credentials: three relays, two origins and
three archive nodes. Each browser played into a PulseAudio null sink, which was recorded. The figures are from single runs.

## WebM without cues

The file was a stream without cues, a length or ranges. Both browsers could seek in a downloaded copy. Over HTTP, Firefox could seek in only the first 2 s of a file of 280 s,
even from a server with ranges. When its relay was killed, Chromium discarded the partial download.

| Option | Result |
|---|---|
| Append cues to the stream | Not built. Players find them through the header, which is sent before their position is known |
| Read the match twice | Not built. The first byte would wait for the whole match |
| Derive the layout from the archive's index, as for MP4 (chosen) | The first byte of 93 MB took 0.09 s, against 0.05 s for the stream. A seek took at most 0.19 s in either browser |

The layout runs the same writer on payloads of the indexed sizes, and keeps its state at each segment, from which a range is written again.
An unfinished match stays a stream, with other bytes. A URL therefore keeps the form that it had when it was signed.

## Failovers

A canvas game with a flash and a beep each second was embedded in another site, in both browsers at once. A relay, an origin and an archive node were each killed, and paused for 5 s.

| Source | Longest freeze | Beeps in each sink | Download |
|---|---|---|---|
| Chromium, on six own cores | 0.05 s after a kill, 0.24 s after a relay's pause | None missing | All 2,345 pictures, each beep within 13 ms |
| Firefox, on a busy machine | 0.28 s | Firefox missed one of 72 | All 2,429 pictures, each beep within 34 ms |
| OBS 29 with its default x264 settings at 640x360, over RTMP with a token and a delay of 5 s. Kills only | 0.06 s | None missing | Each beep within 2 ms of its position in OBS's own recording |

At a load average of over 100, Chromium's publisher captured 12 pictures per second, viewers froze for up to 3.6 s without any fault, and the recording lacked 5 of 87 beeps. It had every encoded frame.
OBS's own recording had the sound 49 ms early, so the file that it played cannot show the service's absolute error.

A replay's seek took at most 1.4 s with one or two relays or an archive node killed or paused. A download survived a relay's pause and an archive node's kill or pause with the same bytes.
After its relay's kill, both browsers left it incomplete instead of finishing a short file. A match that went from Chromium to Firefox and back played all 576 pictures in both, and its three files had them all.

## The pages

Trusted Types, sandboxed frames and picture-in-picture worked in both browsers. Three faults remained: the list linked a `watch` token to replays, the publish page offered the viewer to a
`publish` token, and at 320 px an accepted token's mark moved its button into another row. `TestBrowserPagesWorkOnAPhoneWithTokens` now covers them.

Chromium's own HLS player reports a `currentTime` from 0 in a live match. Taking that for a start at 0:00 was a wrong guess: its requests began 4 s before the end.

## Not fixed

- `TestBrowserSite/Publish` had timed out once. It passed all 79 runs: 7 on one core with two busy loops, 48 with eight or ten copies on six cores, and 24 with random pauses of up to 3 s of the browser or the nodes. The cause is unknown.
- With AAC below 22 kHz, the first pictures after a hole can still be over 45 ms from the sound. MP4 could move them only by changing bytes that a download already has, or by muting the sound until they have moved.
