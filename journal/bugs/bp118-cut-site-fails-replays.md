# BP118: A cut site failed a third of the replays

**Found by** an independent model tester.

**Cause.** A coordinator without a quorum issued replay tickets with only its own site's relays, and without `Tuvalo-Stale`. Clients leave a server only after that header.

**Fix.** Replay tickets, playlists and redirects have the header, and a ticket has `stale`. The Go client then renews its ticket at the next server.

**What remains.** An HLS player or curl that asks the cut site still gets its relay.

**Test.** `TestReplayTicketWithoutAQuorumIsStaleAndHasNoSharedURL`. `cut_site_fails_replay.py` passes.
