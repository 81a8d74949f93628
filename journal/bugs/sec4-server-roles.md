# SEC4: Callers did not check a server's role

**Found by** reading [the credentials' design](../decisions/credentials.md). Whoever held a relay's key and an archive node's address
could confirm frames or answer queries in that node's place.

**Cause.** All node certificates have one server name, and callers verified only that.

**Fix.** `InternalClientTLS` takes the roles that the caller expects, and refuses any other in the handshake. etcd's peer
connections accept only coordinators.

**Test.** The case "relay in place of an archive node" of `TestTLSAdmitsOnlyTheIntendedPeers` fails without the check.

**Cost.** None. Existing certificates already name their role.
