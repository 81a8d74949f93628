# T50: A test waited for two named nodes after a save that proves any two

**Found by** CI, and traced by an independent model reviewer.

**Symptom.** `TestLegacyMatchThatResumesBeforeItsFirstDecisionLosesNothing` timed out after 30 s, in 10 of 1,800 of the reviewer's runs. It was written after [T18](t18-writer-closes-before-the-third-node.md), and repeats its mistake.

**Cause.** Saved says that any two nodes hold the frames. If c and one other saved them before the third connected, only repair could supply that copy, and the test had cut the peers.

**Fix.** The test waits for any two nodes, with the same replay assertion. Such races were fixed one at a time before, so the kind now fails every time: `DELAYED_REQUEST=NODE:PATH` delays that request by 300 ms in both archive fixtures, and CI runs the package with each node's append connection delayed in turn.

It soon found another: `TestEncoderThatContinuesBoundsALoss` appended a frame before the writer had opened its last ledger, and failed in about one of six delayed runs. The first correction waited for the writer to learn of that ledger, and timed out in CI, because an idle writer learns of one only from its origin. It had been repeated only with one node delayed.

Six sleeps that stood for a condition now wait for it: the stored end of a log, the answers to restarted encoders, a corrected clock, complete registries, an End that waits for a coordinator, and a relay's snapshot. The sealer's tests assert the fallback on a CPU without VAES, and CI runs them that way too, with the tag `purego`. CI's last lines name each failure's source position.

**Not done.** The fixture still runs on real time, and `nodeapi.ResponseTimeout` is still 2 s in it, so a host that stalls for that long can fail a single `requireReplay`. Moving it to `testing/synctest` needs an in-memory dialer in four clients. `arePeersCut` stays as it is: a request that began before the cut can only read frames that its node knew of before.

**Test.** The delayed passes of `.ci/run`.
