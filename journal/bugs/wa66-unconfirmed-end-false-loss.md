# WA66: The loss of an unconfirmed End gave `data_loss`

**Found by** an independent model tester, on the archive. An End and 30 unconfirmed frames reached one node. Its crash made the
replay `unavailable`, and its empty disk gave `data_loss`, although the other two nodes had lost nothing.

**Cause.** Coordinators record an End that one node holds. A recorded End that no answer had then overrode every proof of absence.

**Fix.** Two nodes of full trust prove absence without the End too, and the coordinators' record supplies it. Nodes that have restarted and
not reconciled still do not, because an absent End may be the only sign of their rollback. Recording only an End that two nodes hold was rejected,
because a confirmed End would then be ignored while only one of its nodes runs.

**Test.** `TestLossOfAnUnconfirmedEndIsNoDataLoss`. It failed without the fix.

**Rerun.** `end_on_one_node_gives_false_loss.py` and its control pass: both replays succeed.

**Cost.** The unconfirmed tail is an unsealed gap, so a returning node or encoder can still fill it. If one of the other two nodes has restarted as well,
the replay still reports `data_loss`.

**Why we thought that case could not be fixed.** In one execution only A held the End, and B restarted. In another, A and B confirmed the End and its frames, and B started on a snapshot from
just before, too recent for its log end to reveal. After the loss of A's disk, B, C and the coordinators hold the same bytes in both, but the second has lost saved frames.
The recorded End is the only sign of that, so the replay reports the loss.

**Second fix.** That argument took the first execution for granted, but the origin can exclude it. It now sends the End only once every earlier frame has two votes or is
abandoned. A recorded End then proves that its frames had a quorum, so their absence after the loss of one disk is a real loss. Confirming an End takes one more commit.
`TestOriginSendsTheEndOnlyAfterItsFramesHaveAQuorum` fails without the fix, and `TestLossOfTheOnlyEndAfterAnotherRestartIsNoDataLoss` runs the schedule that remains possible.
