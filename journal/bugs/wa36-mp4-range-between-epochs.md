# WA36: recording.mp4 refused a range between two epochs

**Found by** two independent model testers, on the connectors and on recorded histories. It answered 400 where `replay` gave the preceding
GOP.

**Cause.** `from` was compared with the segments that remained after the cut at `to`.

**Fix.** Earlier work had already changed that comparison to the whole recording. The stream now also starts in the previous epoch if the
requested one has no keyframe by `from`, as the MP4 file does.

**Test.** The two scripts confirm it. `TestSeekStartsAtThePrecedingKeyframe` covers the stream, and `TestMovieAcceptsARangeBetweenEpochs`
the file.

**Rerun.** Both scripts and their controls pass.

**Cost.** None known.
