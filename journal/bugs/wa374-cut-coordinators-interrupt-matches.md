# WA374: Coordinators that were cut from the origins and the archive interrupted every match

**Found by** an independent model tester.

**Cause.** The idle time advanced whenever etcd was writable, so no answer counted as no video.

**Fix.** It advances only if an origin of the match reports, or if too few of its archive nodes are silent to save a frame. So a match whose origins and two archive nodes are all down stays live until one returns.

**Test.** `TestIdleTimeAdvancesOnlyOnEvidenceOfSilence`. The tester's script passes.
