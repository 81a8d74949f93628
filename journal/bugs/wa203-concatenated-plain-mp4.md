# WA203: Only the first of several unfragmented MP4 files was published

**Found by** an independent model tester, who piped two files into `tuvalo publish`. It saved 90 of 180 frames, with status 0 and no warning.

**Cause.** `readMP4` returned after the samples of an unfragmented file.

**Fix.** It then skips the remaining boxes, and starts again if it reaches an `ftyp` box. Any other trailing bytes are still ignored.

**Test.** `TestConcatenatedPlainMP4HasTheFramesOfEachFile` fails without the fix.

**Cost.** After an unfragmented file, the command waits for the next file or the end of a pipe, as it does for the other formats. A damaged later file is now an error.

**Remainder.** A later file is still ignored if it does not start with an `ftyp` box, if bytes that are no box precede it, or if the previous file
has an `mdat` box of size 0. In a pipe, it is also ignored if the frames of the previous file span several `mdat` boxes.

## Outcome

Only the boxes that can end a file are now skipped by their size, because stray text also parses as a box header. Other bytes are searched for the next `ftyp` or `moov` box,
and a warning counts them. The test above now has stray bytes, an unsized `mdat` box, and files without an `ftyp` box.

A pipe that closed 8 to 36 bytes into the second file was reported as a file without an index, so `--end-at-eof` left the match live. It is now a truncation
(`TestCutNearTheStartOfALaterMP4IsATruncation`).
