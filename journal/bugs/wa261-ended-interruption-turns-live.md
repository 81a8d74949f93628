# WA261: `tuvalo end` made an interrupted match live again for spectators

**Found by** an independent model tester.

**Cause.** The end set a new `EndedAt`, which was withheld for another delay, and a withheld end has only the view `live`.

**Fix.** If spectators already know of the interruption, no frame waits, so the end is released at once. Showing the interruption for another delay would need a third view in the lists and in replays, and hides only that an operator has closed a match without video.

**Test.** `TestEndOfAReleasedInterruptionIsNotWithheld`. `ended_interrupted_match_turns_live.py` passes.
