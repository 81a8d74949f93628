# LD366: An origin that the coordinators had added to a delayed match hid its encoder

**Found by** an independent model tester. It was a regression from the fix of BP108: a `publish` token ended a match that was being saved.

**Cause.** Any origin's answer counted as evidence that the encoder was absent. Coordinators that are cut from the origins of a delayed match now add one, which the encoder never dials.

**Fix.** The archive nodes are asked unless every origin has answered, or one to which the encoder has connected. Requiring every answer was rejected, because each takeover after an origin's failure would take 3 s longer. The abandon timeout does require every report, if it has none from the archive.

**Test.** `TestOriginWithoutTheEncoderProvesNoSilence`.
