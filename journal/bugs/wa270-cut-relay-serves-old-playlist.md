# WA270: A cut relay served an old playlist with status 200

**Found by** an independent model tester.

**Cause.** A relay keeps its last listing when too few archive nodes answer, so that the playlist does not shrink. It did so for ever, while other relays listed more.

**Fix.** The playlist of an unfinished match is `unavailable` once no plan without an error has confirmed it for 5 s.

**Test.** `TestKeptPlaylistIsRefusedOnceOtherRelaysMayHaveALongerOne`. `cut_relay_serves_old_playlist.py` passes.
