# BP33: `--end-at-eof` ignored a sender that stopped within a frame

**Found by** an independent model tester, on the clients and connectors. The match stayed live in five containers.

**Cause.** The truncation was an input error, and the flag applied only to a clean end.

**Fix.** A truncated pipe counts as its end. The command ends the match, and still reports the truncation with status 1.

**Test.** `TestEndAtEOFEndsTheMatchOfATruncatedPipe` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
