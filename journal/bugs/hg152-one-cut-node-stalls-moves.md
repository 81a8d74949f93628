# HG152: one node that could not reach the store stopped all moves

**Found by** an independent model tester.

**Symptom.** 154 to 182 of 301 matches had not moved after 45 s. If that node was the first coordinator, none moved.

**Cause.** The mover chose any holder and polled it without a limit, so that node came to occupy all 64 slots. The rank of the coordinators ignored the store.

**Fix.** A node whose probe fails is asked last, and refuses both new uploads and polls. Coordinators that reach the store rank first. All 301 then moved within 13 s.

**Tests.** `TestNodeThatCannotReachTheObjectStoreRefusesAnUpload` and `TestCoordinatorsThatReachTheObjectStoreRankFirst`.
