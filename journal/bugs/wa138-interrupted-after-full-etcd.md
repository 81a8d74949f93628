# WA138: matches with a confirmed End were reported as interrupted after a full etcd recovered

**Found by** an independent model tester, on the core.

**Symptom.** Encoders finished while etcd was at its quota for longer than `--abandon-timeout`. Once it had space, `match.interrupted` preceded `match.ended`.

**Cause.** The idle time advanced while no End could be recorded, so the interruption raced with the End.

**Fix.** The idle time stands still while etcd is full, as it does without a quorum.

**Test.** `TestFullEtcdSuspendsTheAbandonTimeout` fails without the fix, and `interrupted_webhook_after_confirmed_end.py` passes.

**Cost.** A match whose encoder failed while etcd was full is interrupted up to `--abandon-timeout` after the recovery.
