# HG25: The browser's replay froze on a partitioned relay

**Found by** an independent model tester, on the browser clients. Players froze at the end of a partial index, and seeks were clamped to it.

**Cause.** An index with an `error` did not count as a failure of its relay.

**Fix.** The player asks the other relays, and a seek beyond an index with an error waits. It also keeps its old ticket while no coordinator
issues a new one.

**Test.** In `web/test/replay-source.test.js`, "a relay whose index has an error is left", and the tests after it. It failed without the
fix.

**Rerun.** The script and its control pass.

**Cost.** Without an archive quorum, each retry asks every relay of the ticket.
