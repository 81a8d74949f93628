# WA14: A failed download looked complete through nginx

**Found by** an independent model tester, on the clients and connectors. With HTTP/1.0 upstream, `curl --fail` exited with 0 after 3 to 17
of 100 MB.

**Cause.** `recording` had no length, so the end of the connection was the end of the body.

**Fix.** Over HTTP/1.0 the relay first measures the file, and sends its length. A refusal would have broken such proxies.

**Test.** `TestRecordingHasALengthOverHTTP10`. It failed without the fix.

**Rerun.** Both variants and their controls pass: curl exits with 18.

**Cost.** Over HTTP/1.0 the archive is read twice, and the first byte waits for the first pass.
