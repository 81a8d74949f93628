# BP125: a still picture from a file or RTMP overfilled a relay

**Found by** an independent model tester. A relay with room for 64 viewers admitted 300 during a waiting screen. Over 200 lost their video when the picture moved.

**Cause.** Such a stream has no configured bitrate, so its viewers reserved only the measured one. The schedule counted only until the first frame.

**Fix.** Each of its viewers [reserves](../decisions/peak-reservations.md) at least the scheduled bitrate. Without one, a relay assumes 2.5 Mbit/s, scaled up by the pixels beyond 720p,
until the delta frames have had a sixteenth of 2.5 Mbit/s for nine tenths of the rate's window. Then it uses the highest measured rate, up to that assumption.
The present rate would not do: it passes through every lower value when a picture stops or starts.

**Wrong guesses.** The first version reserved 2.5 Mbit/s for good, so that operators had to schedule other bitrates. It also used that rate for shedding, where it seemed to cost only admissions.
A second model tester showed the regression: a full uplink with a match of 500 kbit/s was shed from 76 viewers to 12, where 65 fit. Shedding now uses the present rate, and the first 40 viewers lose no frame.

The second version failed too: it scaled the threshold of motion by the pixels, so a moving picture of 1080p at 280 kbit/s, or of 2160p at 650 kbit/s, counted as still for good.
A third model tester found a relay of 100 Mbit/s full with 17 and 4 such viewers. The threshold is now the same at every resolution. [BP343](bp343-crowd-before-the-rate-settles.md) and [BP344](bp344-early-peak-stays-reserved.md) remain.

**Test.** `TestStillPictureWithoutAConfiguredBitrateReservesTheScheduledOrDefaultOne`. In the tester's case, from a file and over RTMP, the relay admitted 64 viewers, and none lost a frame.
The wrong guesses have `TestMatchWithoutABitrateReservesWhatItsMovingPictureNeeds` and `TestFullUplinkShedsNobodyForARateThatIsOnlyReserved`.

**Cost.** A stream below about 160 kbit/s, at any resolution, counts as still, and gets fewer viewers than fit. An animated waiting screen, or a still one of a stream far beyond the assumption, can still overfill a relay,
because its publisher declares no rate. A schedule of exactly 2,500 kbit/s cannot be told from the default.
`TestKnownBugBP125StillPictureOfAnUnscheduledHighBitrateOverfillsARelay` is expected to fail. RTMP's `videodatarate` could supply one.
