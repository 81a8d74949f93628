# SEC360: A coordinator that had missed a revocation gave the viewer access again

**Found by** an independent model tester.

**Symptom.** A coordinator that was cut from its peers issued the revoked subject a CDN URL. A relay that restarted took its old list, and admitted the subject.

**Cause.** Both relied on a cached list that no quorum had confirmed. The CDN's URL names no subject, so no relay can refuse it.

**Fix.** A token with `sub` gets that URL only while the cache is current. A restarted relay takes its first list only through a quorum.

**The first fix failed** where a quorum's read took over 300 ms: each heartbeat abandoned its read, so no relay ever admitted a token with `sub`. A cache that a quorum has confirmed within 1.5 s now supplies the first list, which `TestFirstListOfACurrentCacheNeedsNoRead` checks.

**Cost.** Without a quorum, such tokens replay from relays only, and a relay that restarts refuses them until the quorum returns.

**Tests.** `TestReplayTicketWithoutAQuorumIsStaleAndHasNoSharedURL`, and `TestRevocationSurvivesLateRequestsAndTheLossOfTheQuorum`, which required the list without a quorum and now forbids it. `cut_coordinator_serves_revoked_subject.py` passes.
