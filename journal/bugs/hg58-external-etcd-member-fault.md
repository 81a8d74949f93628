# HG58: A paused member of an external etcd stopped writes

**Found by** a model that followed a tester's lead, with three etcd processes and three coordinators.

**Symptom.** Each member was paused in turn, with 10 writes per second for 16 s. Between 73 and 98 of 160 writes failed, the last after 12 to 13 s.

**Cause.** The client of etcd spreads its requests over all endpoints. It drops one only when gRPC's keepalive fails, after 12 s. Each request
to that member timed out, and each failed check of the quorum refused all other requests too.

**Fix.** A coordinator uses one endpoint at a time, and probes it with a linearizable read twice a second. It moves when that fails although another endpoint answers.
The same probe fails at a member that is cut from its peers.

**Test.** `TestWritesContinueWhileOneEndpointOfAnExternalEtcdIsPaused` fails without the fix. With real processes, 14 to 43 writes then failed, the last after 4.4 s.
After a crash of a member, the last failure fell from 8.1 s to 2.4 s. A partition between members was not tried.

**Cost.** All requests of one coordinator go to one member. After a move it compares its records with the archive nodes again.
