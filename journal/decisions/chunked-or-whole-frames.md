# Chunked or whole frames

Status: current. Package: `internal/stream/scheduler`.

## Problem

A keyframe of 83 kB takes 1 s at 700 kbit/s. Sent whole, it cannot be abandoned, and a link that is too slow cannot be
probed without risking a late frame. Chunks cost 42 bytes each, and 22 more for a TLS record.

## Options

Measured with `experiments/scheduler/compare.sh` on virtual time: five streams of 70 s, 100 viewers per group. Cells
are base efficiency in percent. The whole-frame variant commits to a frame at once but is still acknowledged in chunks,
which favours it.

| Variant | `below_base` | `varying` | `fading` | 64-500 kbit/s | Stale at 64-500 kbit/s | Longest freeze, `varying` | Frames lost by 100 `distant` viewers |
|---|---|---|---|---|---|---|---|
| Whole frames | 91.5 | 85.2 | 68.7 | 79.4 | 7.2% | 6.8 s | 137 |
| All chunks 4 KiB | 89.8 | 86.6 | 78.8 | 73.0 | 0.02% | 2.9 s | 0 |
| Keyframes 8 kB, others 16 KiB (chosen) | 91.5 | 87.2 | 80.7 | 79.0 | 0 | 2.8 s | 0 |
| All chunks 16 KiB | 91.2 | 87.1 | 80.5 | 74.7 | 0 | 2.5 s | 0 |
| Chosen, without withholding a joiner's last chunk | 91.5 | 87.2 | 80.7 | 78.9 | 6.3% | 2.8 s | 125 |

Withholding the last chunk until a rate sample costs one round trip: the first frame's p99 at a 150-350 ms round trip
rises from 0.9 s to 1.4 s. It is kept for new keyframes too, because a fast viewer is owed every frame after its first.

## What failed

- The first guess was 4 KiB, for frequent rate samples. Headers mattered more: on a link that spends a third of its
  time on keyframes, 1% of overhead costs 1.5% of the frames.
- Chunks first shared TLS records, and the scheduler rounded each acknowledgement up to the end of its record. That
  needed to know where the records ended. It was wrong about the fan-out engine (rates up to 4 times too high, 181 late
  frames in `mixed_audience.yaml`), and after that fix it was still wrong behind a proxy or a slow decoder. The
  simulation shared the assumption, so only real processes showed it. Now each chunk is one record. That adds about 5
  records to a GOP's 65 and costs 0.15 points on `below_base`, and it removed the rounding, a special first write and a
  limit on the bytes after a frame.
