# A match stopped when its two origins left one after the other

An independent model tester found it, on the operator's tools. In a cluster of four origins, the two of a live match were drained in turn. The publisher kept dialing them, and at most 756 of 1,350 frames were saved.

**Cause.** The origins of an epoch could not change.

**Fix.** A publisher that cannot dial an origin already asked for the current addresses. It now names its grant, and the coordinator adds an origin to the epoch if fewer than two are available, or [reachable for the publisher](../decisions/slow-path-to-an-origin.md#when-the-other-origin-has-failed-too). Both publishers connect to it as a standby.
Root relays ask for it within 1.5 s and others within a minute, so the next failover needs no coordinator.

An epoch never loses an origin, because one that seems dead may have the encoder or its End. Every probe and fence covers the whole list. The added origin is not in the signed grant, so it verifies the epoch with the coordinators, as a restarted one does.
A new epoch was rejected as the remedy, because it discards the unsaved frames.

**Test.** `TestMatchOutlivesBothOriginsOfItsGrant`, `TestBrowserPublisherOutlivesBothOriginsOfItsGrant`, `TestTakeoverAsksBothAReplacedOriginAndItsReplacement` and `TestRootSubscribesToAnAddedOriginWhileFramesArrive`.

**Rerun.** The script passes after the fix, also with `--crash`, and so does its control.

**Cost.** A grant has the further field `id`. The loss of an origin costs one etcd write for each of its matches. If it returns, those matches have two standbys until their next epoch. An epoch can have 16 origins in all.
