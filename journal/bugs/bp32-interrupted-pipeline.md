# BP32: Ctrl-C on a pipeline often left the match open

**Found by** an independent model tester, on the clients and connectors. It happened to 27 of 120 matches.

**Cause.** The sender's exit closed the pipe before the command had received the same signal.

**Fix.** At the end of a pipe, the command waits 250 ms for a signal.

**Test.** `TestSignalJustAfterTheEndOfAPipeCountsAsTheSignal` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** A piped `publish` exits 250 ms later.
