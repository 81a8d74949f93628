# WA44: MP4 output applied the first epoch's rotation to all

**Found by** an independent model tester, on the clients and connectors. 60 of 120 pictures were upside down or stretched, without an error.

**Cause.** A track is described once, and only the codec was compared.

**Fix.** The commands and relays refuse an MP4 file across a change of rotation, mirroring or aspect ratio. A change of color space is still
accepted, as in `3c65ee8`; its effect was not tested.

**Test.** `TestMovieRefusesAChangeOfRotation`, with `TestMP4OutputRefusesAChangeOfRotation`. It failed without the fix.

**Rerun.** The variant with a rotation and its control pass.

**Cost.** Such a match must be exported in parts.
