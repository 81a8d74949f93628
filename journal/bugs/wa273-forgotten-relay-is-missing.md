# WA273: A relay that was not upgraded is missing from the status

**Found by** an independent model tester.

**Cause.** etcd stores no relays, and a heartbeat of another cluster version is refused before it is read.

**Open.** The manual now says to count the relays. The untried fix lists the senders of refused heartbeats in the status.

**Test.** `TestKnownBugWA273RelayOfAnotherClusterVersionIsNotInTheStatus`.
