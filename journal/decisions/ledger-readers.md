# Origins and relays under ledgers

Status: current. Package: `internal/origin/replicator`.

**Problem.** An origin counted votes by node ID, and needed predecessors, disk claims and a "moved" verdict to tell which process of that ID it was hearing. A relay
derived a recording from seals, trust levels and the nodes that happened to answer. Two relays, or one relay at two times, could therefore disagree (WA39, WA99, WA121, WA200).
[The ledger design](ledgers.md) gives both one source of truth. This entry has the choices that it left to them.

## The origin

A writer sends its start to every node of every open ledger, and frames only to the processes that the last ledger names. It knows each process from the first receipt, so a
restarted node gets no frames until a ledger names it. A writer without two voters repeats its start every 100 ms, because the answer is how it learns of a successor.
The first version always did, which would have sent 20,000 starts per second to one restarted node of 2,000 matches for as long as the coordinators were down.

| Question | Options | Choice |
|---|---|---|
| Which changes void the pending votes? | Every change sends the backlog of an outage twice, because the decision on the old ledger arrives while it drains. The first version kept the votes while the last ledger was the same. The model refuted that: after a rollback of etcd, a writer can learn a forked earlier ledger or a higher floor. | Votes survive only a change that adds no ledger and keeps the floor. |
| When is `saved_through` checked? | Two answers of the last ledger can come from a new replacement and a lagging node. Both lack the saved frames, and the writer would record a loss and wait for a keyframe. | The check also waits until the ledger is active, which needs two answers of each earlier one. Saving waits for that anyway. |
| When is a gap reported? | At once, the floor could pass an earlier frame that still waits for its votes. | Once a later frame is durable, and so every earlier one is settled. Only then does a playlist need it. |
| Who reports a gap of the previous origin? | Reporting `saved_through` after each failover would open a ledger for every match of a failed origin. | Each node's answer names its last absent frame, and the writer reports the lowest. |
| When does a probe see the End? | After it was saved, as before, two nodes could hold an End that relays trust while the origins' proof let another encoder take over. | `Flush` waits for the frames, the origin registers the End, and only then does `Finish` send it. |

## The relay

A plan is the result of `ReadDecision`. It is converted to the `Summary` that the segmenter and the stream already read, so neither knows of ledgers. They need two more facts: the floor,
and which frames a later decision could still omit.

| Question | Options | Choice |
|---|---|---|
| How are unconfirmed frames kept out of a listing? | Cutting at the first one hides that saved frames follow it, so an MP4 file would silently be a prefix. | They become gaps above the floor. The segmenter stops there and sets `backfilling`. |
| May a live playlist pass a loss above the floor? | A writer that continues through the loss of two disks has abandoned nothing, so no floor would ever pass it. | Yes. An encoder does not resend frames that were confirmed. |
| Must an old match wait for its first decision? | The audit decides them at a bounded rate, so their playlists would be unavailable for hours after the upgrade. | No. Nothing can vote in the legacy ledger and its proof needs every node, so each successful read equals that decision. |
| What does a request get between a fence and its decision? | A fenced ledger has no voters, so a new relay can list none of its frames. The first version waited only after an End, and `TestPlaylistOnlyGrowsThroughAnInterruptionAndArchiveFaults` then got `unavailable` just after an interruption, in one of two runs. | Requests wait up to 2 s for the decision, once per ledger. |

**Deleted.** The relay no longer guesses from 7,200 later frames or 72 MiB that a publisher has given up a gap. That guess caused WA99, and kept a playlist waiting for four minutes at 30 frames per second.

**A mistake.** The MP4 layout of an old match was chosen by an empty list of disks in its record. New records have no such list, so every finished match got the old layout, and a download that
began while it was live was corrupt. `TestDownloadOfALiveMatchResumesWhileItGrowsAndAfterItHasEnded` found it.

**Under load.** A model-written checker published four matches at 220 frames per second through archive outages that outlasted the publishers' buffers, with restarts and pauses of origins.
It compared replays, playlists and MP4 files with the confirmed frames. Ten seeds with 164 faults and 407,729 saved frames gave no violation. The four in which all three archive nodes were away had gaps.
