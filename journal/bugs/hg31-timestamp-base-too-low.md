# HG31: viewers froze when a new epoch started below their timestamps

**Found.** By a model, reading the guarantees. In the new test, a viewer had 6 s of video, and the next grant had a base of 1.1 s.

**Cause.** The base came from origins and archive nodes. After an archive outage and a restart of the origins, neither knew the
frames that viewers had.

**Fix.** Relays report each match's last timestamp in their heartbeats, and the base exceeds those too. A report raises it by at
most the age of the match, so a relay's key cannot exhaust the range. The wait remains if every relay of the match is lost or
unheard as well, because only viewers know the timestamp then.

**Test.** `TestNextEpochFollowsTheTimestampsThatOnlyARelayKnows` failed before the fix.

**Rerun.** There is no script.

**Cost.** A relay's heartbeat has one more optional field for each match.

**Why the rest stays open.** Once every node has restarted, the cluster's state is the same whether or not unsaved video was shown.
The only bound left is the wall time since the previous grant. It would put the whole duration of every power loss into the recording
as a pause, and break the promise that the base follows the last known timestamp by one second. Viewers' cursors come too late, because
the encoder can get its grant before a viewer reconnects. Clients could shift the new epoch's timestamps themselves, but those would then
differ from the recording's.

**Attempt.** The base was raised to the match's age whenever no origin or relay remembered the epoch. On real processes that put it above the viewer's timestamp.
After 15 s without power, however, the base was 23.4 s although the video had stopped at 6 s. Every power loss would leave such a pause, so the change was discarded.

**Left to try.** Coordinators could store the relays' last timestamps in etcd while an origin reports unsaved frames. That was considered, but not implemented, because it is no small change.
Coordinators would write for every unsaved match throughout an archive outage, and each such key would need a rule for deletion, restores and reused IDs.
The stored value would also lag by a heartbeat and a write, and by any time without a quorum, so the freeze would become shorter and remain possible.
