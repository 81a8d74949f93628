# BP341 (open): losses on almost all viewers' own links look like a policer

**Found by** the model that fixed [BP123](bp123-slow-viewers-shed-fast-viewers.md). With 4 fast viewers among 60 phones, an idle relay inferred a limit. The fast viewers lost nothing,
but 48 phones were shed, and the relay refused viewers until [it had tested the limit](bp124-relay-stays-full.md), for up to 24 s.

**Cause.** A real policer also spares up to a tenth of the viewers, so fewer witnesses prove nothing. While the load grows, the threshold is three tenths.
If the load grows and there are under a tenth, the limit counts as confirmed, and is not tested.

**Test.** `TestKnownBugBP341LossesOnAlmostAllViewersOwnLinksMakeAnIdleRelayRefuseViewers` is expected to fail.
