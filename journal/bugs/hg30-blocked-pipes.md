# HG30: Commands ignored the first signal while a pipe blocked

**Found by** an independent model tester, on the connectors. `publish`, `watch` and `replay` still ran 30 s after
SIGTERM.

**Cause.** Opening a named pipe and writing to a pipe block in the kernel, outside any context.

**Fix.** Both run in a goroutine that the command can abandon. A reader gets 2 s after the signal, and a regular file is
never abandoned.

**Test.** `TestOpeningAPipeWithoutAWriterEndsWithTheContext` and `TestFirstSignalStopsACommandOnABlockedPipe` failed
before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
