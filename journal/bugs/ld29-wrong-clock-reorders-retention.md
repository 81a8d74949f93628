# LD29: one wrong clock made retention delete a newer match first

**Found by** a model that forced the cause of [T8](t8-operator-sequence-deletion.md), with real nodes in one process.

**Symptom.** A match was interrupted while two archive nodes were down, and the clock of the third was 1,000 hours fast. After the cluster had
recovered, `--retention-mib` deleted a newer match instead of that one.

**Cause.** `getEndTime` takes the later of two clocks even if the time is not reliable, and nothing corrects an end in the future.

**Fix.** With two clocks, the later one is still the safe choice. Once the time is reliable, the audit notes it for any end that is over a minute in the
future, and retention counts from that note. While an archive node is down, the note cannot be earlier than the match's start plus its video,
so that slow clocks among the remaining nodes expire nothing.

**Tests.** `TestMatchThatAWrongClockHasDatedIsDeletedInItsTurn` was the expected failure. `TestEndInTheFutureIsCorrectedOnlyByTrustworthyClocks` (now `TestRetentionByAgeNeedsBothTheWallClockAndTheUptime`) has the guards.

**Cost.** Such a record has the field `end_correction`, and its `ended_at` stays as it was dated. The match counts as ended when a third clock returned.

**Outcome.** The [uptime counter](ld53-wrong-host-clock.md) has replaced this fix and its unit tests. Retention no longer reads the clocks of other nodes.
