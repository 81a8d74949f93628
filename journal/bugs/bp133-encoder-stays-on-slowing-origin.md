# BP133: Encoders stay on an origin that slows down gradually

**Open. Found by** a run of the whole peak, by an independent model tester.

**Symptom.** One origin went from 31% to 6% of idle time in 12 s, while its host withheld up to 16%. Its roots were starved throughout,
its encoders left only at the end, and its matches lost frames in every site.

**Cause.** Nothing tells the encoder that the roots lag.

- `Upstream.sendReport` sends neither the lag nor the state. It sets `Idle` only after 200 ms without any chunk, and a slow origin keeps sending.
- `rootReports.summarizeReports` sets `RootsIdle` only if all roots are idle, and `Session.exceedsSourceLag` is false without that.
- `handover.update` asks encoders to move only if the host withholds 35%. The origin's own load only keeps other matches away.

**Test.** `TestKnownBugBP133EncoderStaysOnAnOriginWhoseRootsAreStarved` delays the active origin's messages to relays by 200 ms more in each second.
That rate is assumed. The simulation has the real encoder session, ingest and relays, but not `handover`.
The encoder leaves after relays have been starved for 3.45 s, and a fast viewer misses frames. Three other seeds took 2.0 to 2.5 s, without a loss.
With a move forced after 1 s, none of the four lost a frame.

**Untried fix.** Roots report their lag. An origin whose roots lag hands over its matches within about a second, a few at a time, and only to a standby with room.
It needs the rules of [HG163](hg163-reactions-to-overload-add-load.md), or matches would circulate while all origins are slow.
