# SEC20: A spectator's ticket changed at the moment of `tuvalo end`

**Found by** an independent model tester.

**Cause.** An end on request takes the next epoch, which kept only two origins. The spectators' route named the current ones.

**Fix.** That epoch keeps the origins unchanged. A new encoder gets two, and the record keeps the others as `FormerOrigins` for the route. Keeping them in the epoch was rejected, because every later fence would need an answer from dead origins.

**The same mistake elsewhere.** A new encoder could get a new origin only for its site. And the relays of a ticket were chosen by the active origin's site, which an ended match lacks. Neither applies to a delayed match now.

**Test.** `TestSpectatorRouteRevealsNeitherANewEncoderNorTheEnd`. `ticket_reveals_delayed_end.py` passes.
