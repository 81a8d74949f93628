# BP123: slow viewers made idle relays disconnect fast ones

**Found by** an independent model tester. The links of 90 phones were policed for 5 s. All three idle relays inferred a full uplink, and 60 viewers on lossless links froze for 10 s.

**Cause.** A majority of lossy, delayed connections counted as a policer on the uplink, and the others were only outvoted. The relay then shed its newest viewers, whatever their own connections showed.

**Fix.** Two rules, of which the first holds for any proportion of viewers:

- A viewer is shed for the uplink only if its own connection has been delayed, and for a policer only if it has also lost packets. An earlier viewer is not shed in its stead.
- A connection that keeps up and has lost no packet for 1 s is a witness. A tenth of witnesses refutes a policer, for shedding and for admission.

The wrong guess was that a prompt viewer refutes a policer. Behind a real one, up to half of the verdicts were `Prompt`, because that allows 5% of loss.
In traces of seven runs with real policers, the witnesses were 0 to 7% in every lossy window of an overload but the first, whose samples can predate the losses. So the first does not count.
The bursts of keyframes on a link that was not yet full left up to 23%.

**Test.** `TestSlowViewersNeverCostAFastViewerItsConnection` draws the proportions, rates and durations. `TestLossyMajorityBesideLosslessViewersStopsNoAdmission`
covers the admission, and `TestViewerThatKeepsUpIsAWitnessAndIsNotShed` the sessions. In the tester's case, no relay inferred a limit, and no fast viewer missed a frame.

**Cost.** Behind a real policer, a viewer without losses is shed one round of 600 ms later. `public_policer` on kernel links still lost no frame.

**What remains.** With 4 fast viewers among 60 phones, the relay still inferred a limit. The fast viewers lost nothing, but 48 phones were shed,
and the relay refused viewers until [it had tested the limit](bp124-relay-stays-full.md), for up to 24 s.
