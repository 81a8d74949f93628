# Two clusters without credentials merged

An independent model tester found it, on the operator's tools. A second cluster started its only coordinator on the port of a stopped coordinator of the first. The first then saved matches on the second's archive nodes, and lost them with it.

**Cause.** Two [identities](../decisions/cluster-identity.md) matched if they shared one coordinator address. That was meant for the growth from one coordinator to three, which addresses alone cannot tell from this case.

**Fix.** An identity is the whole list. A coordinator keeps its earlier lists in its data directory and sends them to its nodes, so growth needs no shared address. It admits a node only if it has all of that node's addresses,
and if it knows the identity of the coordinator that answered the node last.

**Test.** `TestNodeDoesNotJoinAnotherClusterAtItsCoordinatorsAddress`, in both directions. `TestNodeKeepsItsClusterThroughGrowthAndALossOfAllCoordinatorDisks` guards the documented procedures.

**Rerun.** The script and its control pass after the fix.

**Cost.** Without credentials, heartbeats have two further fields, and a coordinator has the file `cluster-identities`. Two clusters with the same whole list still count as one, because that is also how a cluster is rebuilt from empty disks. They need `--cluster-id`.

**Why the rest has no fix.** A running node loses its coordinator, and later an empty one answers at the same address with the same flags. That is either a second cluster, which the node must
refuse, or the documented rebuild after a loss of all coordinators' disks, which it must join. All messages and files are equal in both cases. A random identity
in the coordinator's directory would differ in both too. Only the operator knows which it is, and `--cluster-id` or credentials say so.

**Safe default.** The operator now also says it with `tuvalo restore`. Without credentials and `--cluster-id`, etcd holds a random installation ID, which a node
keeps in memory and sends with each heartbeat. Coordinators refuse an ID that they lack, and a restore adds those that they are refusing. A node that is started
has no ID and joins, because whoever starts it has chosen its coordinators. Until the restore, running matches continue as they do without coordinators.
`TestEmptyCoordinatorRefusesRunningNodesUntilARestore` fails without this.

**A wrong guess.** Refusing the nodes seemed to make the coordinators idle. It made them take the cluster for one without archive nodes: they answered `unknown_match` for
running matches, and once an origin had restarted they granted those IDs again, unrecorded. While an archive node is
refused, and for 3.5 s afterwards, a match that has not started in etcd and a backup are now `unavailable` (`TestEmptyCoordinatorDeniesAndStartsNoMatchWhileItRefusesAnArchiveNode`).
