# BP125: a still picture from a file or RTMP overfilled a relay

**Found by** an independent model tester. A relay with room for 64 viewers admitted 300 during a waiting screen. Over 200 lost their video when the picture moved.

**Cause.** Such a stream has no configured bitrate, so its viewers reserved only the measured one. The schedule counted only until the first frame.

**Fix.** Each of its viewers [reserves](../decisions/peak-reservations.md) at least the scheduled bitrate, or else 2.5 Mbit/s.

**Test.** `TestStillPictureWithoutAConfiguredBitrateReservesTheScheduledOrDefaultOne`. In the tester's case, from a file and over RTMP, the relay admitted 64 viewers, and none lost a frame.

**Cost.** An unscheduled stream of a lower bitrate gets fewer viewers than fit. One of a higher bitrate can still overfill a relay by that ratio, because its publisher declares no rate.
`TestKnownBugBP125StillPictureOfAnUnscheduledHighBitrateOverfillsARelay` is expected to fail. RTMP's `videodatarate` could supply one.
