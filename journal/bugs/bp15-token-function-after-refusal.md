# BP15: The token function was not called after some refusals

**Found by** an independent model tester, on the browser clients. Waiting players stayed in `error` although their next token was valid.

**Cause.** Only `unauthorized` was retried, and only a picture permitted another retry.

**Fix.** `forbidden` is retried too. An accepted token, another match or a reported error permits another retry.

**Test.** A new step of `TestBrowserRefreshesTokensAndExplainsRefusals`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** None known.
