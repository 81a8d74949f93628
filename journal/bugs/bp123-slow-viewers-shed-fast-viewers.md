# BP123: slow viewers made idle relays disconnect fast ones

**Found by** an independent model tester. The links of 90 phones were policed for 5 s. All three idle relays inferred a full uplink, and 60 viewers on lossless links froze for 10 s.

**Cause.** A majority of lossy, delayed connections counted as a policer on the uplink, and the others were only outvoted. The relay then shed its newest viewers, whatever their own connections showed.

**Fix.** Two rules, of which the first holds for any proportion of viewers:

- A viewer is shed for the uplink only if its own connection has been delayed, and for a policer only if it loses over 5% of its packets. An earlier viewer is not shed in its stead.
- A connection that keeps up and has lost under 3% for 1 s is a witness. A tenth of witnesses refutes a policer, for shedding and for admission.
  If the load is 15% beyond what the uplink has carried for 2.5 s, and a third of the viewers have losses without a queue, it takes three tenths.

The first wrong guess was that a prompt viewer refutes a policer. Behind a real one, up to half of the verdicts were `Prompt`, because that allows 5% of loss.
In traces of seven runs with real policers, the lossless viewers were 0 to 7% in every lossy window of an overload but the first, whose samples can predate the losses. So the first does not count.
The bursts of keyframes on a link that was not yet full left up to 23%.

A second model tester showed three more wrong guesses in the first version of this fix:

| Wrong guess | What it cost | Now |
|---|---|---|
| A fast viewer loses no packet | With 0.3 to 1% of random loss, fast viewers were no witnesses and were shed. They froze for up to 19 s, and for 10 s without the fix | Loss ratios. They were 15 to 28% of the verdicts, and missed no frame |
| A policer affects all viewers | An eighth of the viewers on another route hid it, and 4 to 10 of the first 12 lost frames. This was a regression | Three tenths after a growth. Such viewers were 5 to 26% of the verdicts |
| A spared viewer of the surplus can wait for the next round | No round came below a utilization of 1.2, so the link stayed full, and a relay refuses an earlier viewer that reconnects there | It is shed as soon as it has a policer's losses, even if TCP still repairs them in time |

Waiting until the total rate is flat would also reveal a policer, but takes seconds, in which the earlier viewers lose frames. It was not built.

**Test.** `TestSlowViewersNeverCostAFastViewerItsConnection` draws the proportions, rates and durations. `TestLossyMajorityBesideLosslessViewersStopsNoAdmission`
covers the admission, and `TestViewerThatKeepsUpIsAWitnessAndIsNotShed` the sessions. In the tester's case, no relay inferred a limit, and no fast viewer missed a frame.
The table's rows have `TestSlowViewersNeverCostAFastViewerWithRandomLossItsConnection`, `TestViewersOnAnotherRouteDoNotHideAPolicerThatACrowdFills` and
`TestSparedViewerOfTheSurplusIsShedOnceItsConnectionShowsTheLimit`.

**What remains.** Witnesses can [hide a policer](bp340-hidden-policer.md), and [too few of them](bp341-too-few-witnesses.md) prevent no false limit.
