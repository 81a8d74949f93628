# HG58: A paused member of an external etcd stopped writes

**Found by** a model that followed a tester's lead, with three etcd processes and three coordinators.

**Symptom.** MEASURED_BEFORE

**Cause.** The client of etcd spreads its requests over all endpoints. It drops one only when gRPC's keepalive fails, after 12 s. Each request
to that member timed out, and each failed check of the quorum refused all other requests too.

**Fix.** A coordinator uses one endpoint at a time, and probes it with a linearizable read twice a second. It moves when that fails although another endpoint answers.
The same probe fails at a member that is cut from its peers.

**Test.** `TestWritesContinueWhileOneEndpointOfAnExternalEtcdIsPaused` fails without the fix. MEASURED_AFTER

**Cost.** All requests of one coordinator go to one member. After a move it compares its records with the archive nodes again.
