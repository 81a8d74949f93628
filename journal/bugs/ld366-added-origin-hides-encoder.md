# LD366: An origin that the coordinators had added to a delayed match hid its encoder

**Found by** an independent model tester. It was a regression from the fix of BP108: a `publish` token ended a match that was being saved.

**Cause.** Any origin's answer counted as evidence that the encoder was absent. Coordinators that are cut from the origins of a delayed match now add one, which the encoder never dials.

**Fix.** An end with a `publish` token asks the archive nodes unless every origin has answered, which costs 3 s while one is down. The abandon timeout requires every report if it has none from the archive. A takeover also accepts the answer of an origin to which the encoder has connected.

**Open.** The first fix accepted that answer for an end too, and a second tester showed that a standby keeps giving it after it has lost the encoder, as in 1.0.0. A takeover can therefore still replace an encoder that saves. Requiring every answer would freeze viewers for 3 s more in each takeover after an origin's failure. The untried fix uses the archive's last frames that the abandon sweeper already polls. `TestKnownBugLD366StandbyThatHasLostTheEncoderPermitsATakeover` shows it.

**Test.** `TestOriginWithoutTheEncoderProvesNoSilence`.
