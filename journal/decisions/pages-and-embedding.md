# Downloads from Firefox, and the player in other pages

Status: current. Package: `web`.

Model-written. The measurements are single runs of headless Chromium 156 and Firefox 153, on five cores that also ran `tuvalo up` with credentials.

## A file of a Firefox match that browsers play

Firefox on Linux has no H.264 encoder with layers, so it publishes VP8, which MP4 cannot hold. Its only export was IVF, without sound.

| Option | Result |
|---|---|
| Publish VP9 before VP8, which gives MP4 and HLS | Built and removed. It kept 30 fps at 320x180, so a whole final passed. At 720p it encoded 5 to 11 fps, against 24 to 27 with VP8 |
| Write WebM (chosen) | It also serves stored matches. The sound uses the gapless track of MP4. Its [cues and ranges](browser-check.md#webm-without-cues) came later |

A match that changed its codec has no single file without a second encode. The replay page offers one file for each run of epochs with one format.

## Chromium's own HLS player

It started a live match at 0:00. `EXT-X-START` and removing `EXT-X-PLAYLIST-TYPE` changed nothing, which were the first two guesses.
Chromium takes every playlist without `EXT-X-MEDIA-SEQUENCE` for a finished one. Adding that tag to all playlists changed the bytes of released recordings, so only Chromium's live playlist has it.

With that tag it started at the last three segments, and then played 6 of every 10 s: it reloads once per target duration, and keeps three segments of each reload.
With a target of 4 s and segments of 2 s, it requested every segment. The target must stay at 10 s for other players, because a later GOP can be that long and the
value may not change. So only this player gets the lowest target that holds the segments so far, with `no-store`. It can still skip after one long segment among short ones.

## Embedding

| Page | Cause | Fix |
|---|---|---|
| Picture-in-picture | A constructed style sheet belongs to one document. The player read the opener's visibility, and restarted at each move | It uses its current document, and a move keeps its worker |
| Trusted Types | `new Worker` needs a policy | One for each worker, because the player and the publisher are separate bundles and a name is allowed once |
| A sandboxed frame | Chromium refuses a module worker from a blob with an opaque origin. A classic one starts without WebCodecs. Blaming the transfer of pictures for that was a wrong guess | Such a page gets its worker from a `data:` URL |
| A paused download | The subscribers' `TCP_USER_TIMEOUT` of 30 s also ends a connection whose receive window is closed | HTTP connections get the documented 60 s |

## The pages

- A reload of a replay restores its position from `sessionStorage`. Updating the address each second would fill the browser's history list.
- Whether a match has a replay comes from its ticket and the token. Asking at the end would make a whole audience request a replay ticket at once.
- A waiting page asks for its schedule about every 30 s, at a random time.

## Following the manual's final

The commands and the script of `docs/final.md` ran unchanged with a delay of 2 minutes, from ffmpeg over RTMPS and from a canvas in each browser. Spectators' first pictures came
120 s after the casters', a ban took 0.8 s, and spectators got all 65 scores. These failed:

| Step | Failure | Fix |
|---|---|---|
| Setup | The page lacked `TUVALO_CA` | It has it, and a rehearsal with `tuvalo up` |
| 3 | `rtmps://INGEST_HOST/live` means port 443, and ingest nodes listen on 1935. The script had no import | Both are in the page |
| 4 | For the whole delay, a waiting spectator read that the match had not started | The message names the delay |
| 7 | `final.mp4` cannot hold a game that Firefox published | WebM |
