# BP23: Rotating the token key stopped the demo matches

**Found by** an independent model tester, on the guards. After the rotation's last step, `tuvalo up` started no further match.

**Cause.** It read `token.key` once.

**Fix.** The minter reloads its key in the way that nodes reload their credentials.

**Test.** `TestMinterFollowsARotatedKey` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** None.
