# BP126: viewers whose links recovered displaced fast ones

**Found by** an independent model tester. 28 viewers of a full relay recovered from 0.7 Mbit/s, and about 14 later fast viewers were disconnected.

**Cause.** A struggling viewer's reservation fell to its link's rate, and later rose without any check.

**Fix.** It [reserves](../decisions/peak-reservations.md) its whole share of the uplink. Only its CPU time follows its link.

**Wrong guess.** The first version also judged failovers and standbys by those shares. A second model tester showed the regression: a survivor held 41 of 48 viewers who all fit.
They are now judged by the present rates (`TestFailoverIsJudgedByThePresentRatesOfStrugglingViewers`), and it holds all 48. If the weak links then recover as well, the survivor can have to shed its newest viewers.

**Test.** `TestStrugglingViewerKeepsItsShareOfTheUplinkButNotOfTheCPU` and `TestAdmittedViewersFitWhenAllLinksRecoverAndAllPicturesMove`. In the tester's case, no fast viewer missed a frame.

**Cost.** A relay that its uplink limits admits fewer viewers beside weak ones. In that case it held 63, all that fit after the recovery.
