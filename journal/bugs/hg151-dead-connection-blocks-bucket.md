# HG151: a dropped connection blocked the bucket for minutes

**Found by** an independent model tester.

**Symptom.** After a firewall had forgotten the open connections, HTTP/2 recovered after 563 s. Over HTTP/1.1, the next match did not move within 60 s.

**Cause.** With HTTP/2, a timeout closes only its stream. With HTTP/1.1, an upload waited for its whole timeout of two minutes on a dead connection from the pool.

**Fix.** The client uses only HTTP/1.1. A write, or the wait for a response, fails after 20 s, and the SDK repeats the request. Keep-alive probes remove dead idle connections within 10 s. Both reproductions recovered after 23 to 24 s.

**Rejected.** HTTP/2 pings would queue behind uploads on a slow link, and HTTP/1.1 needs the other timeouts anyway.

**Tests.** `TestClientDoesNotNegotiateHTTP2` and `TestUploadOnADeadConnectionFailsBeforeItsTransferTimeout`.

**Cost.** One connection for each concurrent request, up to 256.

**The first fix failed for slow gateways.** A second independent model tester let a gateway answer each part 25 s after it had received it, and no large recording moved. The wait for a response has its two minutes again.
`TCP_USER_TIMEOUT` of 20 s takes its place, because a dead connection acknowledges nothing, whereas a slow gateway does. It also makes keep-alive probes take 20 s, and exists only on Linux.
`TestUploadWaitsForAGatewayThatAnswersLate` and `TestKernelClosesAConnectionWhoseDataIsNotAcknowledged` failed without it.
