# HG361: The chart's rolling update stopped when archive disks or etcd were full

**Found by** an independent model tester.

**Cause.** A StatefulSet updates the next pod only once the last is ready, and a full node is not. Retention and a higher quota need several updated nodes.

**Fix.** `/readyz` of `--health-listen` ignores a lack of space. That of the admin port still reports it. Using `/healthz` was rejected, because the update would not wait for a node's start.

**Test.** `TestHealthListenerIgnoresALackOfSpace`. Both of the tester's scripts pass. No Kubernetes ran.
