# LD362: An origin that was cut from the coordinators kept a sending match interrupted and unsaved

**Found by** an independent model tester.

**Cause.** Only the active origin's report counted as video, although the standby reported the same frames.

**Fix.** A report from either origin counts. The origin still does not ask its encoder to move when it reaches no coordinator.

**Test.** `TestIdleTimeAdvancesOnlyOnEvidenceOfSilence`. The tester's script passes, also with `--unrecorded`.
