# WA23: a match that was live again ended its new viewers

**Found.** By an independent model tester, on the live path. A viewer got an End 4 s after the API said `live`, because the
returned encoder had sent no live frame yet.

**Cause.** A relay kept an interruption until a new frame or a higher epoch arrived, and passed it to every new subscriber.

**Fix.** A lookup that says `live` clears it. A new subscriber gets the End only after a further lookup has confirmed the
interruption. An answer that a later lookup has overtaken is ignored.

**Test.** `TestNewSubscriberGetsAnInterruptionOnlyAfterALookup` failed before the fix.

**Rerun.** In `live/revived_match_ends_new_viewers.py`, the viewer stayed connected and waited for the keyframe, as in the
control.

**Cost.** A new viewer of an interrupted match learns of that up to 0.75 s later, and not while no coordinator answers. Waiting
viewers get the End again, at most twice a second.
