# WA187: The second of two fragmented MP4 files in one input was not read

**Found by** an independent model tester, on the inputs. After ffmpeg had restarted in a pipe, `tuvalo publish` stopped and advised `-movflags faststart`.
From a file, it skipped all later frames as corrupt.

**Cause.** The offsets in an index count from the start of its own file, and the reader counted them from the start of the input.

**Fix.** A further `ftyp` box starts a new file. A fragment's base offset counts from there if it would otherwise precede the fragment, and then does not.

**Test.** `TestConcatenatedFragmentedMP4HasTheFramesOfEachFile` failed before the fix, for a file and for a pipe.

**Rerun.** The tester's script saves all 180 frames.

**Cost.** None. A file that is cut within a fragment still ends the input with an error.
