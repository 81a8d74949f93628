# WA3: A relay failover turned a failed replay into a success

**Found by** two independent model testers, on the connectors and on recorded histories. After a relay crash, `tuvalo replay` exited with 0
for a match with lost frames.

**Cause.** Only the relay remembered the loss, and the resumed body began after it. The review of that code found two more false successes.
A connection that closed before its response gave an error that wrapped `io.EOF`, and nothing checked that a resumed body continued at the
cursor.

**Fix.** The reader keeps the first lost gap and returns it in place of `io.EOF`. No failure of a resumption wraps `io.EOF`. A body that
starts after the cursor, or has lower timestamps, counts as a failure of its relay.

**Test.** `TestReplayResultAfterFailover`. It failed without the fix.

**Rerun.** Both scripts and their controls pass.

**Cost.** None known.
