# SEC2: A relay's certificate replaced archive nodes and read recordings

**Found by** an independent model tester, on the guards. Three relays that started with the archive nodes' IDs stopped all
saving. A relay's certificate could also list the recordings and read their frames without a token.

**Cause.** A heartbeat could change the role of an ID. The internal match list had no role check, and archive nodes gave
a relay any match.

**Fix.** Only a relay loses its ID to another role, and the role stored in etcd wins after a coordinator's restart. Only
archive nodes may list matches. A relay must show archive nodes the URL token that a coordinator signed for the match.
They ignore its expiry, because a download can outlast it and their clocks should not stop replays.

Relays of `3c65ee8` send no URL token and are upgraded after the archive nodes. An archive node therefore omits the check
while only coordinators of that release have answered it. Asking the relays for their version would have let a stolen key
turn the check off.

**Tests.** `TestRelayCannotTakeTheIDOfAnotherRole` and `TestRelayCertificateReadsOnlyTheMatchOfAReplayURL` failed before the fix.
`TestRelayThatRegisteredFirstLosesTheIDOfAnotherRole` covers the restart.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** An ID needs `tuvalo remove-node` before it changes role. An archive node verifies one signature per URL token in 10 s.
A relay of `3c65ee8` serves no replay once a coordinator is upgraded.
