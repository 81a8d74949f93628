# Synthetic encoder: motion vectors instead of raw macroblocks

Status: current. Package: `internal/media/synthetic`.

## Problem

The encoder must emit valid H.264 from 150 kbit/s up, and a missing reference must show in the pixels. At 150 kbit/s a
T1 frame has about 440 bytes. A prototype redrew its sprites as I_PCM macroblocks of 384 bytes each, and needed 468 kbit/s
before padding.

## Options

| Option | Result |
|---|---|
| I_PCM sprites that move rarely | The prototype fitted in 115 kbit/s with motion 15 times slower. Most T0 frames then change nothing, so their loss is invisible |
| Sprites in keyframes only, moved by motion vectors over a flat track | Chosen. A few bytes per macroblock, motion in 2-pixel steps, and nothing repaints a sprite, so an error lasts until the next keyframe |

The background has one color per macroblock. At luma QP 28 and chroma QP 22 a lone DC coefficient of n adds exactly n
to each sample, so any color is exact without a transform. The largest unpadded 720p keyframe measured 22,338 bytes;
two smaller arenas serve lower bitrates.

ffmpeg's output equals `RenderPicture` for all three arenas with all frames, without T1, and with keyframes only. Each of
8 dropped T0 frames made every later picture of its GOP wrong.

## Memory

`BenchmarkEncode` runs 2,000 encoders at 2.5 Mbit/s on one core of a busy machine.

| Version | µs per frame | Heap |
|---|---|---|
| Each encoder keeps its own buffers; keyframes coincide | 9.5 | 357 MiB |
| Keyframe buffers from a shared pool; keyframes coincide | 8.5 | 443 MiB |
| The same, keyframes staggered (3 runs) | 8.2 to 9.1 | 68 MiB |

The pool was expected to help in both cases. It does not when all keyframes coincide, because a payload stays valid
until its encoder's next frame, so 2,000 buffers are in use at once.

## Reading real files

pion's IVF reader allocates whatever size a frame header claims, up to 4 GiB, before any check is possible. The two IVF
headers are decoded with `encoding/binary` instead.
