# Origins counted the votes of a replaced archive process

An independent model tester found it, on the operator's tools. A second process started with an archive node's ID and an empty directory while the first still ran. After a pause of one other node and a crash of the third, a replay succeeded without 85 of 240 saved frames.

**Cause.** Origins kept their connections to the first process, which went on voting although its heartbeats were refused. Readers asked the second, which denied those frames.

**Fix.** An origin reconnects when a node's address changes. A coordinator orders the processes of an origin or archive node by their uptime, and tells the earlier one that it was replaced, also after the later one has died.
That process drains and then serves nothing. It does not exit, because a supervisor would restart it and the two would take turns. The later process lists its matches, and so votes, only once origins have had time to learn its address.

**Test.** `TestArchiveProcessStopsServingOnceAnotherHasItsID`, `TestLinkFollowsTheAddressOfItsNode` and `TestEarlierArchiveProcessIsReplacedInAnyOrderOfRegistration`.

**Rerun.** The script passes after the fix, also with `--end`, and so does its control.

**Cost.** An archive node that starts at a new address while its predecessor counts as live is ready 3.5 s later. If both an origin and the earlier process are cut off from every coordinator, neither learns of the replacement until one of them is back.
