# HG67: the documented growth to three coordinators left the first as a single point of failure

**Found by** an independent model tester, on the operator's tools. After the documented steps, a stop of the first coordinator made `publish` fail with "no origin is live".

**Cause.** The procedure omitted that the other nodes must list the new coordinators. Before the fault, the new coordinators' status showed those nodes as `stale`.

**Fix.** The procedure has that step. The tester's control follows it on real processes, and passes. The product is unchanged, so there is no new test.

The same tester read that a `snapshot` directory from an interrupted video backup made `cp -al` nest the new segments in it. That procedure now removes it first.
