# SEC21: A delayed schedule was confirmed with one copy or none

**Found by** an independent model reviewer.

**Cause.** The quorum was taken among the live nodes, so with none the result was success. A loss of etcd then dropped the delay.

**Fix.** It is taken among the registered nodes. A coordinator that has just started and knows fewer than two answers `unavailable` too.

**Cost.** Cancelling a schedule uses the same call, and is `unavailable` until two nodes have the cancellation, like any deletion.

**Test.** `TestDelayedScheduleIsUnavailableWithFewerThanTwoLiveArchiveNodes`, which is the reviewer's.
