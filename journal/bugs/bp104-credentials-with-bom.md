# BP104: a credentials file with a byte order mark stopped the node

**Found by** an independent model tester.

**Cause.** It was not read as the other secret files are.

**Fix.** It is read with `auth.ReadTextFile`, and the error gives the offset of a syntax error.

**Test.** `TestCredentialsFileMayHaveAByteOrderMark`.
