# HG34: Two 503 answers disabled every relay in nginx

**Found by** an independent model tester, on the clients and connectors. Downloads of other matches got 502 for 10 s.

**Cause.** The example counted a 503 as a failure, with the default `max_fails=1`.

**Fix.** It sets `max_fails=0`.

**Test.** A new step of `TestNginxExampleCachesReplays`. It failed without the fix.

**Rerun.** The script and its control pass.

**Cost.** nginx keeps trying a relay that is down, which can add its connection timeout of 2 s.
