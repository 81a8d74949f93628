# WA44: MP4 output applied the first epoch's rotation to all

**Found by** an independent model tester, on the clients and connectors. 60 of 120 pictures were upside down or stretched, without an error.

**Cause.** A track is described once, and only the codec was compared.

**Fix.** The commands and relays refuse an MP4 file across a change of rotation, mirroring or aspect ratio.

**Test.** `TestMovieRefusesAChangeOfRotation`, with `TestMP4OutputRefusesAChangeOfRotation`. It failed without the fix.

**Rerun.** The variant with a rotation and its control pass.

**Cost.** Such a match must be exported in parts.

## Color spaces

**Cause.** A change of color space was still accepted for H.264 and AV1. Their bitstream need not declare one, and the file then has
only the first. With untagged H.264 after BT.709, ffmpeg showed the color `20c040` as `13a83b`.

**Fix.** The change is refused for every codec. Accepting it where each bitstream declares its colors would need every epoch's keyframe
before the file's first byte, and would leave the result to each player.

**Test.** The expected failure became `TestMP4RefusesASecondColorSpace`, which also replaces the test of WA78. On real processes,
`tuvalo replay` and `recording.mp4` now refuse that match in both codecs.

**Cost.** Such a match must be exported in parts, even if a player would have shown it correctly, as ffmpeg did for AV1.
