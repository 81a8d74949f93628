# WA269: After one late heartbeat, crashed nodes stayed live for a minute

**Found by** an independent model tester.

**Symptom.** A host stalled for 1.5 s and crashed 2 s later. Its nodes stayed `live` for 60 s, and 11 of 12 new matches got one.

**Cause.** One late heartbeat starts the registry's overload mode, in which silence expires no node. Silent nodes renewed that mode, and dead nodes are silent. One coordinator in the mode overruled the others.

**Fix.** Only late heartbeats, or a new low in the count of silent nodes, renew the mode, so it ends 5.5 s after the last of either. A registry tells the other coordinators which live nodes it has not heard for 3.5 s. Such a node is down if another coordinator has found it down. If nobody knows, it gets new matches last.

**Rejected.** A flag in each node's membership entry would be sent to every node whenever it changes, which adds load to a coordinator just when it is overloaded. One bit for the whole registry would let a partitioned coordinator declare a site dead. Renewing on any late heartbeat would let one stalling host sustain the mode.

**What remains.** Relays do not get that list, so their trees can keep a dead relay for as long as a quarter of all heartbeats are late. They detect its silence themselves.

**Tests.** `TestOverloadedRegistryDoesNotVouchForASilentNode`, `TestUnconfirmedNodeGetsAMatchOnlyIfNoOtherCan`, and `TestMassSilenceLastsOnlyWhileHeartbeatsAreLateOrNodesReturn`. The last replaces a test that required the bug: 90 nodes live 18 s after one late heartbeat. `short_pause_keeps_dead_nodes_live.py` passes, also with `--pause-coordinator`.
