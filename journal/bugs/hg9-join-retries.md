# HG9: retries made joins collapse

A model-run test of the unscaled peak found this, when it killed a coordinator during the joins.

**Symptom.** On one coordinator core, with 2,000 joins per second from one `Client` that retries every 250 ms, `3c65ee8` never recovered
from a pause of 1.5 s. It served about 850 joins per second afterwards. With the connection limit that was added since, recovery took 2 s.

A second collapse remained when each viewer had its own `Client` and called `Watch` with `Wait`. Three coordinators shared one core with five busy
processes. One was killed and the others paused for 1.5 s. The survivors served about 350 of 400 joins per second, but only about 50 of 700.

**Cause.** Refusals took most of the CPU. A waiting viewer retried every second, and each retry tried every server after a reset. The queues
held a request for as long as clients wait before they ask a second server. Almost half of the requests were refused after their handshake.

**Fix.** Each row adds to the previous one, and is one run at 700 joins per second on a shared machine.

| Change | Joins served per second in the last 10 s |
|---|---|
| None | 28 to 98 |
| A reset handshake ends a ticket request, and a waiting viewer polls less often | 20 to 104 |
| A connection's first request does not wait again after its handshake | 52 to 120 |
| A waiting viewer backs off exponentially from its first refusal | 99 to 321 |
| A coordinator's queues wait for 0.7 s instead of 1 s | 239 to 409 |

Two further runs of the final code served 309 to 500 and 148 to 244 joins per second, so a lasting overload still costs throughput.
The browser client already backs off exponentially. It cannot see a reset, so it still tries the next server after one. It was not measured.

**Tests.** `TestResetHandshakeEndsATicketRequest`, `TestWaitingViewerBacksOffDuringAnOverload` and `TestOnlyDeprioritizedRequestsAreRefused`
failed without the fix. `TestConcurrentRefusedTicketRequestsShareFewConnections` covers the earlier connection limit.

**Cost.** After a long overload, a waiting Go viewer can take 16 s to ask again. A viewer whose handshake a crash resets waits 1 to 3 s.
