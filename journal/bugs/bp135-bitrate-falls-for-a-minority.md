# BP135: The bitrate fell while only a minority struggled

**Open, and without an expected failure. Found by** two runs of the whole peak, by an independent model tester.

**Symptom.** The bitrate fell three times while only 25 to 38% of a match's viewers had a slow link. Both runs were invalid, because load generators fell behind.

**The cause is not traced.** `BitrateController.Update` needs a majority of the reported audience for 3 s. So either fast viewers counted as struggling, or they did not count at all.
The code permits both:

- `Subscriber.PollStatus` takes a viewer whose acknowledgements are 1.75 s overdue for struggling. The checker judges only by the link's rate, so a load generator without CPU time could cause this finding alone.
- `Upstream.sendReport` omits struggling viewers only while the relay is not healthy, but a dropped frame counts for 2.5 s.
- `session.pollStatus` excuses a viewer only if the relay has measured its own delay, and only if the viewer was not struggling before.
- A viewer whom every relay refuses leaves the audience after 6 to 12 s, as `peakCounter` forgets it. Some froze for 56 s, and the origin cannot tell them from viewers who left.

**Failed attempts.** The simulation ran eight viewers, three of them weak, with 30 s of faults. None of its 100 runs lowered the bitrate, and healthy relays never counted more than three struggling viewers at once.

| Fault | Seeds |
|---|---|
| All origins' messages to relays wait for up to 2.5 s, in a sawtooth or constantly | 40 |
| All origins lose 60% of their time in stalls | 20 |
| All relays lose 70% in stalls of up to 0.6 s | 20 |
| All viewers do | 20 |

The simulation's work takes no CPU time, so it has no refused viewers.

**Untried.** Log the entries behind each decrease, and run the peak again. If fast viewers struggle, excuse them for 2.5 s after their relay's recovery.
If they are missing, let relays report the viewers that they refuse, and count those against a decrease.
