# BP125: a still picture from a file or RTMP overfilled a relay

**Found by** an independent model tester. A relay with room for 64 viewers admitted 300 during a waiting screen. Over 200 lost their video when the picture moved.

**Cause.** Such a stream has no configured bitrate, so its viewers reserved only the measured one. The schedule counted only until the first frame.

**Fix.** Each of its viewers [reserves](../decisions/peak-reservations.md) at least the scheduled bitrate. Without one, a relay assumes 2.5 Mbit/s, scaled up by the pixels beyond 720p,
until the delta frames have had a sixteenth of that for nine tenths of the rate's window. Then it uses the highest measured rate, up to that assumption.
The present rate would not do: it passes through every lower value when a picture stops or starts.

**Wrong guesses.** The first version reserved 2.5 Mbit/s for good, so that operators had to schedule other bitrates. It also used that rate for shedding, where it seemed to cost only admissions.
A second model tester showed the regression: a full uplink with a match of 500 kbit/s was shed from 76 viewers to 12, where 65 fit. Shedding now uses the present rate, and the first 40 viewers lose no frame.

**Test.** `TestStillPictureWithoutAConfiguredBitrateReservesTheScheduledOrDefaultOne`. In the tester's case, from a file and over RTMP, the relay admitted 64 viewers, and none lost a frame.
The wrong guesses have `TestMatchWithoutABitrateReservesWhatItsMovingPictureNeeds` and `TestFullUplinkShedsNobodyForARateThatIsOnlyReserved`.

**Cost.** A stream below about 160 kbit/s counts as still, and gets fewer viewers than fit. An animated waiting screen, or a still one of a stream far beyond the assumption, can still overfill a relay,
because its publisher declares no rate. A schedule of exactly 2,500 kbit/s cannot be told from the default.
`TestKnownBugBP125StillPictureOfAnUnscheduledHighBitrateOverfillsARelay` is expected to fail. RTMP's `videodatarate` could supply one.
