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

## After ten minutes, and at a change of origin

**Fix.** The size is now limited to the sum of all relays' last counts, so it follows an audience that shrinks. That makes the expiry
unnecessary: after ten minutes, only those viewers are forgotten that seem to have moved. A standby origin keeps the estimate too.

**Test.** `TestPartitionsOfAConstantAudienceCreateNoMajority` replaces the expected failure. It and
`TestStandbyRemembersTheViewersOfASilentRelay` failed before the fix. Neither case was run on real processes.

**Cost.** Viewers that vanish with their relay count against a decrease until that relay reports again, or as many others have joined.

**Still open.** Reports have only counts, so a new viewer cannot be told from one that has moved. Counting both would keep a real
majority from lowering the bitrate after every relay crash, as in [BP45](bp45-moved-viewers-counted-twice.md).
`TestKnownBugBP8NewViewersAreTakenForThoseOfASilentRelay` shows it.
