# BP41: a waiting viewer gave up after a slow answer

An independent model tester reported this as a lead. It was reproduced in a test, not with separate processes.

**Symptom.** `Watch` with `Wait`, which `tuvalo watch --wait` uses, failed if its only server did not answer the first request within 15 s.

**Cause.** The client treated the timeout like a wrong address or certificate, for which it does not wait.

**Fix.** A response timeout has the code `unavailable`, because the connection has succeeded by then. This costs nothing. The browser client already retries.

**Test.** `TestWaitingViewerRetriesAfterAResponseTimeout` failed without the fix.
