# WA363: `index.m3u8` omitted a later encoder's sound for up to 10 s

**Found by** an independent model tester.

**Cause.** Its attributes were cached by epoch. That is always 1 for spectators of a delayed match, and otherwise changes at the grant, before the epoch has a frame.

**Fix.** In both cases the entry lasts one second.

**Test.** `TestVariantThatMayLackAnEpochExpiresAfterASecond`. `master_playlist_omits_later_sound.py` passes.
