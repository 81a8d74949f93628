# A restored coordinator chose archive nodes that no longer existed

`TestOperatorSequences` found it. A coordinator on an old disk gave a new match two such nodes, so nothing was saved.

**Cause.** It waited for three archive nodes after its start, but counted the stored ones that it had not heard.

**Fix.** Until it has had the time to hear every node, it answers `unavailable` instead of choosing a silent one.

**Test.** `TestNewMatchGetsASilentArchiveNodeOnlyAfterStartup`. `TestOperatorSequences` now accepts such a grant only around an outage in which fewer
than two archive nodes run. A coordinator then cannot tell a removed node from one that is down, and live video does not wait for the archive.

**Rerun.** There is no script.

**Cost.** New matches can wait a few seconds after a restart of the coordinators while an archive node is down.

**Why the rest has no fix.** The old disk lists the node, and only the archive nodes that are down know of its removal. The coordinator has the same disk and hears the same nodes
as after a plain restart during an archive outage. A match must start then, because live video does not wait for the archive, and any node that it gets may be the removed one.

## Outcome

The last paragraph was wrong: the match must start, but needs no voters yet. With [ledgers](../decisions/ledger-procedure.md) it gets its first one only when two archive processes
are heard, and moves to those if they are other nodes. `TestMatchThatStartsInAnArchiveOutageGetsOnlyHeardVoters` replaces the expected failure.
