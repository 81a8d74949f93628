# WA97: Two names of one color space prevented an MP4 file

**Found by** an independent model tester, on the fix of WA44, which caused it for H.264 and AV1.

**Cause.** The names were compared, but the matrices `bt470bg` and `smpte170m` are equal, as are the transfer functions `smpte170m` and `bt709`.

**Fix.** Equivalent names count as one. An H.264 or AV1 epoch without a color space, such as the synthetic encoder's, contradicts no other.

**Test.** `TestMP4AcceptsAnotherNameOfItsColorSpace` failed before the fix.

**Rerun.** The tester's script passes on real processes.

**Cost.** None.
