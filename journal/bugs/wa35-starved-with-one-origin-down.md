# WA35: with one origin down, relays reported a silent match as starved

**Found.** By an independent model tester, on the live path. One hundred waiting viewers caused 1,320 handshakes in 30 s.

**Cause.** A root needed every origin to say that it hears no new frames, and a dead one never does.

**Fix.** The root ignores an origin that does not answer, if its view lists that origin as unavailable, or a recent lookup found
the match scheduled or interrupted. A live match with a silent encoder is therefore still starved until the view shows a crash.

**Test.** `TestSilentMatchIsHealthyWithOneOriginDown` failed before the fix.

**Rerun.** `live/silent_match_starves_with_one_origin_down.py` and its control had no starved relay, handshake or ticket.

**Cost.** None is known.
