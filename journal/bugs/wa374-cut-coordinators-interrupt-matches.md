# WA374: Coordinators that were cut from the origins and the archive interrupted every match

**Found by** an independent model tester.

**Cause.** The idle time advanced whenever etcd was writable, so no answer counted as no video.

**Fix.** It advances only if every origin of the match reports, or if too few of its archive nodes are silent to save a frame. So a match stays live while one of its origins and two of its archive nodes are down. The first fix took any origin's report, which failed as in [LD366](ld366-added-origin-hides-encoder.md).

**Test.** `TestIdleTimeAdvancesOnlyOnEvidenceOfSilence`. The tester's script passes.
