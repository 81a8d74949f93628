# BP8: a minority lowered the bitrate while another relay was silent

**Found.** By a model, reading [the design note](bitrate-control.md).

**Cause.** The viewers of a silent relay left the count after 15 s.

**Fix.** The origin remembers the size of the whole audience at each relay's last report, and needs a majority of the largest.
Viewers that move are thus not counted twice.

The size expires after ten minutes, and at a change of origin. The origin cannot tell viewers that are cut off from those that
have left, and without a limit one crash could disable bitrate control for the rest of a match.

**Test.** `TestViewersOfASilentRelayCountUntilTheyAppearElsewhere` failed before the fix.

**Rerun.** There is no script.

**Cost.** If the audience shrinks after a relay's crash, a justified decrease can wait up to ten minutes.
