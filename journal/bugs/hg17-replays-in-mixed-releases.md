# HG17: replays failed during an upgrade from 8af61b8

## Finding

An independent model tester, on the operator's procedures, found that every replay with credentials failed once the archive nodes were
upgraded from `8af61b8`.

## Cause

Coordinators of that release serve replays, and newer archive nodes refuse them frames.

## Fix

The first upgraded node [refuses the mix](ld6-mixed-releases.md): it exits with an error that gives the procedure.

## Tests

`TestNodeStartsOnlyIfItsCoordinatorKnowsMatchKeys` (now `TestRoleStartsOnlyWithACoordinatorOfItsVersion`) fails without the fix. `upgrade_breaks_replays_with_credentials.py` and its control exit
with 1, because they ignore that refusal and go on to stop all three archive nodes. In a copy that stopped at the first refusal, the replay
was whole, and again after an upgrade of the stopped cluster. From `3c65ee8`, the script and its control pass.

## Cost

A cluster of `8af61b8` must stop for its upgrade.
