# BP26: a standby's Report got the wrong code, and headers could exceed their limit

**Found by** an independent model tester, on the guards. A standby's Report got `bad_request` instead of `forbidden`, and a request with 20,000 bytes of headers was served.

**Cause.** A standby has its own message handler, which had no case for Report. `net/http` reads 4 KiB beyond `MaxHeaderBytes`, and on a reused connection it has buffered up to 4 KiB more.

**Fix.** Both handlers return the same error. Every HTTP server of a node adds up the parsed request line and headers, and answers 431 beyond 16 KiB.
Extra whitespace around a value is gone by then, so only the limit of `net/http` applies to it.

**Test.** `TestReportOfAStandbyIsForbidden` and `TestHeaderLimitIsExact`. Both failed without the fix.

**Rerun.** `guards/documented_limits_not_exact.py` and its control report that none of the four limits differs.

**Cost.** Requests with 16 to 24 KiB of headers, which could pass before, are refused.
