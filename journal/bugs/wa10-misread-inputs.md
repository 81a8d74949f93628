# WA10: Ordinary inputs were misread

**Found by** an independent model tester, on the connectors. Fifteen inputs and players failed, some with wrong pictures
and status 0.

**Cause.** The container readers ignored parts of their formats. [The containers](../decisions/input-containers.md) lists each.

**Fix.** They follow frames across PES packets, apply edit lists, rotation and aspect ratios, and continue after damage.

**Test.** `TestFramesSpanAndSharePESPackets`, `TestTransportDiscontinuities`, `TestContainerDisplay`,
`TestMP4EditLists`, `TestTrackChoice` and `TestDamageCostsOnlyTheFramesUntilAKeyframe`.

**Rerun.** All inputs of the tester's script pass. Its one other failing case concerns Firefox and a redirect, which
belongs to WA18.

**Cost.** None.
