# BP21: A truncated token.pub was accepted

**Found by** an independent model tester, on the guards. A file that ended inside its second key replaced the valid one, and
that key's tokens were refused.

**Cause.** `pem.Decode` silently skips a damaged block.

**Fix.** A key file must have as many valid blocks as it has block starts. The node otherwise keeps the previous file.

**Tests.** `TestTruncatedTokenKeysAreRefused` tries every length, and failed before the fix, as did `FuzzParseTokenKeys`.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
