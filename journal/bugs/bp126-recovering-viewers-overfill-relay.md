# BP126: viewers whose links recovered displaced fast ones

**Found by** an independent model tester. 28 viewers of a full relay recovered from 0.7 Mbit/s, and about 14 later fast viewers were disconnected.

**Cause.** A struggling viewer's reservation fell to its link's rate, and later rose without any check.

**Fix.** It [reserves](../decisions/peak-reservations.md) its whole share of the uplink. Only its CPU time follows its link.

**Test.** `TestStrugglingViewerKeepsItsShareOfTheUplinkButNotOfTheCPU` and `TestAdmittedViewersFitWhenAllLinksRecoverAndAllPicturesMove`. In the tester's case, no fast viewer missed a frame.

**Cost.** A relay that its uplink limits admits fewer viewers beside weak ones. In that case it held 63, all that fit after the recovery.
