# BP8: a minority lowered the bitrate while another relay was silent

**Found.** By a model, reading [the design note](../decisions/bitrate-control.md).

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

## New viewers

Reports had only counts, so a new viewer could not be told from one that had moved. Counting both would keep a real
majority from lowering the bitrate after every relay crash, as in [BP45](bp45-moved-viewers-counted-twice.md).

**Fix.** A relay also reports how many of its viewers came without a cursor. Those have not moved, so the audience is at least their number plus the
silent relays' viewers.

**Test.** `TestNewViewersAreNotTakenForThoseOfASilentRelay` has the former expected failure's history, with the new count. It was not run on real processes.

**Cost.** After a crash, new viewers gradually replace those that moved, and the dead relay's then count again. A decrease needs a larger majority until
that relay restarts, for ten minutes at most.

**Still open.** These pairs of histories give an origin the same reports:

- A silent relay still has its viewers, or they left when it died. Keeping them for good would disable the bitrate control, so the ten minutes remain.
  `TestKnownBugBP8ViewersOfASilentRelayAreForgottenAfterTenMinutes` shows it.
- A viewer with a cursor came from the silent relay, or is a new one that has reconnected.
- A relay that an origin has never heard has viewers, or does not exist.
