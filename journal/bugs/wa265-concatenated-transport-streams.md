# WA265: Concatenated MPEG-TS ended 4 s out of sync

**Found by** an independent model tester. Each part's sound outlasted its pictures by 2.5 s.

**Cause.** Only the first packet of a PES packet has a timestamp, and the timeline never dropped one without.

**Fix.** A packet that follows a dropped one gets that one's end as its timestamp.

**Test.** `TestOverlappingAudioOfConcatenatedTransportStreamsIsSkipped` failed before the fix. On real processes the tracks are at most 14 ms apart.

**Cost.** None known.

**Rejected.** Deriving every missing timestamp would count one PES packet's jitter ten times, and would turn a stopped clock into overlaps.
