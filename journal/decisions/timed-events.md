# Timed events without state in servers

Status: current. Package: `protocol`.

**Problem.** A joiner, a seek and a viewer after an outage each need the latest event of each key, which may be an hour old.

| Option | What it needs |
|---|---|
| Servers keep the latest of each key | A table in each origin and relay, its transfer to a new child relay and after a failover, a second copy behind the spectator delay, and an index in the archive for seeks |
| The publisher repeats them after each keyframe (chosen) | About 60 lines in each of two publishers, and a filter in receivers. Every way into a match already starts at a keyframe |

The first option was counted from the code, and not built.

**Costs.** Repeats are saved. A publisher of another make may omit them, and only the publishers enforce the limit on keys, because no server holds one.
A new epoch starts without keys. A repeat names the previous frame that carried its event, so a relay skips it for a viewer that has had every event frame
since then. That takes 32 bytes per subscriber, and no table.

**An event frame has the timestamp of the latest picture,** and its own time in the payload. With its own time in the header, every epoch
would have needed the segmenter's scan for interleaved tracks, or a flag in the config that a game must set in advance. This way the timestamps of a silent match
never decrease, so the binary searches over sequences still hold. The segmenter only steps back from an event to its picture.

**Events obey no window and no deadline.** The audio's window can stay closed for longer than the ring keeps a frame, and a late score is better than none.
Their rate limit bounds what they add to a queue.

**In a replay** they are boxes after the segment's data, which the relay's cached copy always has and a request gets with `tracks=events`. A resource of its own would
have doubled the player's requests, also in matches without events.

**Measured.** In one run of `scenarios/spectator_delay.yaml`, with five small events per second and faults of every role, 200 fast viewers missed none of 63,400 events.
100 phones, which got 16 of 30 pictures per second, missed none of 30,871. Events at the limits of size and rate, and their cost in a relay's CPU, were not measured.
