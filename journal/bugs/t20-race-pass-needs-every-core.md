# T20: the race detector's pass of CI needed every core

**Found by** CI. Five tests of `internal/archive` and `internal/coordinator` failed in one run, on timeouts of etcd, of saving and of a grant.

**Cause.** Both packages ran at once, with 32 tests each and the eight operator sequences. Under the race detector they need about 1,100 s of CPU time, which they had got within a minute.
In that run the host was slower: the simulation took 193 s instead of 121. The archive's tests took 145 s instead of 64, and etcd's reads timed out over 80 times.
The log has no measure of CPU, so the lack of it is inferred.

**Fix.** That pass runs at most eight tests of a package at once. The coordinator's tests, the archive's and the operator sequences run one after another, and alone.
Every test keeps its limits, workload and seeds.

**Cost.** CI takes an estimated three minutes longer.

**On a host that withheld up to 59% of the CPU time,** the race pass of the end-to-end tests still passed. With other load on top, three unit tests failed because a node did not answer within the product's timeout:
`TestDestructiveRequestWithoutARevisionIsRefused`, `TestFindEndedMatchesNeedsOneNodeAndFencesNothing` and `TestIsolatedOriginCountsNoVoteOfAReplacedProcess`. The last read a passing state once, and now waits for the same message.
`TestYieldLetsAWaitingReaderRun` also failed, with 1,655 yields for 100 reads, because [its own system calls released their P](../decisions/changed-tests.md#what-was-weaker-and-is-restored).

**The other two have no race.** Both were stressed with the race detector, which reported nothing.

| Test | Load | Failed runs |
|---|---|---|
| `TestFindEndedMatchesNeedsOneNodeAndFencesNothing` | Up to six processes on one core | 0 of 54 |
| | Eight on one core | 8 of 8 |
| The same with its fix | Eight on one core | 0 of 8 |
| `TestDestructiveRequestWithoutARevisionIsRefused` | Six or twenty on one core | 0 of 130 |
| | Stopped for 2 to 4 s after every 0.2 to 0.9 s | 8 of 8 first runs |

The first asked for 2,500 summaries of a live match. Encoding and decoding each batch took about a quarter of the product's timeout of 2 s on a free core, so every attempt timed out on a busy one.
Its 2,500 matches are now absent from the node, which makes the same three requests in 0.6 instead of 2.2 s, and it still asks for the live match.
The second waits for a stopped origin to expire. A coordinator that keeps stalling for 2 s deliberately expires no node, so the wait timed out. That test is unchanged.
