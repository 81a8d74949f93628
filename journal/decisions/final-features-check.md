# An independent check of the features for a final

Status: findings. Package: `e2e`.

A model that wrote none of the code followed [the manual](../../docs/final.md) on real processes with credentials and TLS: one coordinator, two origins, two relays,
three archive nodes and an ingest node. ffmpeg sent H.264 with B-frames and AAC over RTMPS, with a delay of 10 s. Each run below was made once.
No run used a browser, OBS, a CDN, several coordinators or the filter's XDP hook.

## The manual's steps

Scheduling, tokens, watching, the ban and the export worked as written. A banned `tuvalo watch` exited within 0.7 s of the command's start, and its replay was refused.

**Step 6 lost the end of the match.** The ingest node sends an encoder's last burst in real time. `tuvalo end` with the page's `admin` token stopped that at once, so 9 to 15 pictures were
missing from the recording in four of four runs. None had been reported as saved. With a `publish` token, the command gets `encoder_active` for about 0.9 s, and
three of three recordings were complete. [Both tokens now wait](rtmp-ingest.md#the-last-frames-before-an-end-request).

## The delay

A spectator's token polled the description, nine forms of lists, tickets, playlists, `index.json`, both files, `replay`, and the caster's segment names under its own signed URL.
It also subscribed with `undelayed` and with the caster's cursor. A frame's lag is the time since its timestamp, on the timeline of the caster's earliest arrivals.

| Run | Least lag of a frame | From `tuvalo end` to the first sign of the end | Live pictures of the spectator |
|---|---|---|---|
| An archive node, the active origin and a relay are killed, and again one of each 1 s after the end | 10.00 s | 10.2 s | 782 of 782 |
| The same with SeaweedFS and `--object-store-after=1ms` | 10.00 s | 10.4 s | 782 of 782 |
| With the bucket and joins in one connection. After the end, the coordinator and all origins and archive nodes are killed | 10.00 s | 12.3 s | 516 of 782, the [documented](../../docs/delay.md#failures) skip |
| With the bucket. The match is interrupted, and continues at another resolution | Not measured | 10.2 s | All that the caster got |

In the first three runs the export had all 782 pictures, and the same bytes when it was repeated. In the last, the state never showed the interruption, and the new epoch's
configuration and initialization segment appeared only after the delay. So did the changes of `Cache-Control` and of the signed URL at the end.

## Joins in one connection

The coordinator and both relays refused a missing, expired or revoked token, one for another match, and the scopes `replay`, `publish` and `undelayed` alone.
A revocation closed joined connections, also one that waited for a delay. With `undelayed` in Subscribe, neither a spectator nor an `admin` token got a frame early.
A relay that restarted without a coordinator answered `unavailable`.

## The sealer and the acknowledgement filter

Eight viewers, two of them `tuvalo watch` of release `6194cdb`, watched for 24 s over a veth device, with the filter at tc. After 6 s, nftables dropped 1% of the packets
each way, and later their relay was killed. The relays' metrics showed all eight as sealed and filtered. With segmentation offload and without it, every viewer got every frame.
Each decoded picture and each received audio packet had a hash of the source. The link had no added latency.

## Changed tests

| Change | Finding |
|---|---|
| The browser test of a final accepts a score before its picture after a freeze of 1.5 s, and does not check a key's first event | Weaker than the manual's 2 s, and it was the only test of that rule. `web/test/event-timeline.test.js` now checks the exact rule |
| `TestOutputOfOBSAndOfTheDocumentedVP8Command` | The same assertions. The RTMP bridge has left the manual, and the end-to-end tests cover RTMP |
| `TestYieldLetsAWaitingReaderRun` bounds the p90 instead of the sum | Weaker: 9 of 100 reads may take any number of yields |
| `TestIsolatedOriginCountsNoVoteOfAReplacedProcess` waits for its error | As strict about votes |
| The archive's tests that [raced the driver](ledger-remainders.md#tests-that-raced-the-driver) | No expected value is weaker. `TestFramesOfTwoGrantsOfAnEpochAreNotMixed` now covers only one order of its race |
| The scenarios, the bench's checker and the simulation | No existing scenario or limit changed. The checker does not require that a saved repeat of an event is replayed |
