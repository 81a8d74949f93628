# The last segment of an interrupted match

Status: current. Package: `internal/relay/replay`.

Model-written. In seed 5634182 of [the recorded histories](ledger-record-check.md), `index.json` listed `2-61-77-3569123.m4s` during an interruption, and
`2-61-77-3569065.m4s` after the encoder had returned with a keyframe. The first URL then answered `unavailable`.

## Cause

A segment's last picture lasts until the next frame, so its bytes and its name include that time. During an interruption the next frame does not exist, and the end is an estimate.
Two histories are equal until then: the encoder returns with a keyframe at one timestamp, or at another. No index can have the exact end in both.

Playlists never had such a segment, and no URL ever had two contents. The faults were that a listed URL stopped working although its frames were one segment still, and that the index did not say which entries could change.

## Options

| Option, compared by reasoning | Result |
|---|---|
| Keep the estimate for good | Every relay would need each interruption's last frame before it lists a later one, and one decision can cover several ledgers. The finished recording would keep a wrong duration, with a discontinuity |
| Estimate the end of every segment | It changes the names and bytes of all recordings |
| Omit the segment until the match ends | An interrupted match's replay would lack saved frames |
| **Mark it, and keep serving it** | Chosen |

The index marks each segment that a returning encoder may replace as `provisional`. The estimate depends only on the segment's frames, so any relay computes it again and serves the earlier URL with the same bytes.
Each listed segment thus has at most one further name, which still bounds what a viewer can put into the cache. If the encoder adds frames to the segment, its earlier URL asks the client to load the index again, as before.

`TestProvisionalSegmentKeepsItsURLAndBytesIfItsFramesStay` fails without the change.
