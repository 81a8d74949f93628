# WA376: A removed archive node and a node with an expired certificate passed `/readyz`

**Found by** an independent model tester. After a scale-down and a scale-up of the chart, a pod under a removed ID was ready although all its heartbeats were refused.
A relay whose `node.pem` had expired failed every handshake, yet was `ready` and counted for the failover.

**Cause.** Readiness considered neither the coordinators' refusals nor the certificate.

**Fix.** A node is not ready from a heartbeat that a coordinator forbids until one accepts it. An outage changes nothing. It is also not ready while `node.pem` or its authority is expired, which its heartbeats report.

**Test.** `TestNodeIsNotReadyWhileTheCoordinatorsForbidIt` and `TestNodeIsNotReadyWhileItsCertificateIsExpired` failed before the fix.

**Cost.** If all certificates expire together, relays with a valid `--public-cert` get no new viewers until the renewal, even for matches that they still receive over open connections.
A decommissioned pod that the chart restarts is unready until `archive.replicas` is lowered.
