# WA252: coordinators without `--object-store` denied moved matches

**Found by** an independent model tester.

**Symptom.** During the documented rollout, the first coordinator moved the recordings. The others answered `unknown_match`, and granted ended IDs again.

**Cause.** A coordinator without the flag took etcd for complete, and the mover did not wait for it.

**Fix.** Nothing moves until every working coordinator reports the same URL. One without the flag answers `unavailable` once etcd has the hash of a released ID.

**Rejected.** Deciding by the directory in etcd: it exists before any request has succeeded, so a failed trial of the flags would break lists for good.

**Tests.** `TestCoordinatorWithoutTheFlagDeniesNoMovedMatch` and `TestPassReadsNoInterruptedMatchAndMovesNoneBeforeAllCoordinatorsHaveTheFlag`.

**Cost.** Without the flag, one more read of etcd for an unknown ID and for a list of ended matches.
