# The archive node's side of ledgers

Status: current. Package: `internal/archive/store`.

**Problem.** A vote belonged to a node ID. Three trust levels per match, disk claims and predecessors all tried to pass old votes to a new process,
and a node that started had to list every match, finished ones too, to lower their trust. [ledgers.md](ledgers.md) has the design. This entry has the choices inside the node.

## When a vote is cast

A fence's answer must contain every frame that got a vote before it. The store used to judge a record before it wrote the batch, and applied a seal after the batch.
That is right only while seals go through the same queue. A full or hung disk cannot store a fence (HG71), so fences must also work in memory, at any moment.

The store therefore judges each record twice. The first check only avoids useless writes. The second runs after the sync, under the lock that makes the frame visible.
A frame that a fence overtakes is stored without a vote, like a copy from repair. `TestAnswerThatShowsAFenceHasEveryFrameWithAVote` holds a sync while the fence arrives.

| Option for the fence in memory | Result |
|---|---|
| Put it into the match's summary | Rejected. A later request would find it there, skip the write, and report it as durable |
| A separate map, merged into answers and votes | Chosen. The answer says `unsynced`, so that it does not count as a stored copy of a decision or a `keep` |
| Give up the ballast to store it, as before | Deleted. The ballast now remains for deletions |

## Detecting copied files

The coordinators compare the ctime of a lock file. That does not work here. Pebble truncates its lock file at each start, and Kubernetes changes the owner of
a volume's files at each mount if `fsGroup` is set. Either would give every disk a new ID at a restart of the cluster, and so report the tails of all live matches as lost.

The node compares the inode number and the creation time of `index/` instead. It misses a restore that overwrites files inside the existing directory,
which the comparison of the log's end then has to find. WA199's schedule is the case `with_indexes` of `TestRestoredNodesDenyNoFrameOfAMatchThatAnotherSawContinue`.

A running process never needs a new ID. I expected that it would, but every frame that it loses is in its index, so its answers name that frame.

## Conflicting versions of a frame (LD8)

| Option | Cost for one hour at 30 frames per second, by arithmetic |
|---|---|
| Every answer lists every checksum | 432 kB per answer |
| A digest per block of 256 frames | 3.4 kB per answer, and the last block of a live match always differs |
| One additive digest per epoch | 8 bytes. Chosen |

A sum lets a node subtract the few frames that a peer lacks, instead of reading all the others. Copies with equal frames need no request. Copies of a live match mostly differ
by the frames in flight, which costs readers one more round trip. Saving never waits for it.

**Wrong guesses.**

- Removing the losing frame from a node's summary did not stop its replay. A read began at an earlier frame on that node and ran through the whole range.
  Each request now ends before the first frame that the summary lacks. The node's list of keyframes needed the same filter.
- A plain majority is wrong, because repair copies unsaved frames too. With a fourth holder, two copies of the unsaved version outvote the one saved copy that answers.
  A majority counts only once all holders have answered (`TestCopyOfAnUnconfirmedVersionIsNoVote`).
- Forgetting the loser and copying the winner leaves a stale digest after a crash, because recovery takes the winner for a duplicate. Recovery now compares the checksums of duplicates.

**Copies that nothing had compared.** The first version checked only complete copies against the decision, and left four cases.

| Case | Fix | Test |
|---|---|---|
| A relay continued from a holder that had not answered | That node first shows the digest of the decision, or of the largest compared copy. It costs one round trip per batch, and only then | `TestFallbackNodeMustShowTheDigestOfTheComparedCopies` |
| Two partial copies shared no differing frame | The digests of their parts are added | `TestPartialCopiesAreCheckedTogetherAgainstTheDecision` |
| A partial copy answered alone | It is `unavailable` until the answers hold every decided frame, or all holders have answered. That gives up the replay of a prefix while two nodes are down | `TestPartialCopyAloneReplaysNoUnconfirmedVersion` |
| No copy matched the digest, so the whole epoch was refused | The hash is a bijection. If one frame differs, the difference of the digests plus that frame's hash inverts to its sequence. Any other frame passes that test with a probability of 2^-32 | `TestLossOfBothConfirmedVersionsCostsOnlyThatFrame` |

Sixteen digests of prefixes in each decision would keep most of that replay, but add about 1.5 GB to etcd at 8.64 million matches, by arithmetic.

**What remains** needs a faulty encoder and the loss of both disks with the saved version. If several frames differ, the digest cannot say which, and the epoch counts as lost.
If the last copy is also partial, nothing can check it, and it is served with the `data_loss` of its absent frames. Refusing it would discard the surviving frames of every correct encoder.

## Released data

The fixture of `6194cdb` found two faults that no other test had. A lost tail was reported as two frames, because that release stores one placeholder frame beside the tail.
And the playlist of an interrupted match stopped at its gap: only an origin raised the floor, and that match had none. The coordinator now raises it over the gaps that
lie more than 7,200 frames before the last, which no encoder still buffers. That release also closed a gap after 64 MiB of later frames. Such a gap now stays open until the encoder returns or `tuvalo end`.

## Cost

`BenchmarkSave` was broken on `6194cdb`: its frames had no timestamps, and its node that discarded writes took each segment for truncated. With both corrected on both
versions, it runs one origin and two nodes in one process, with 2,000 matches for 5 s, on four cores of a machine whose disk other programs were using. The runs alternated.

| Load | Version | Cores | p99 of the save latency in ms |
|---|---|---|---|
| 14,000 frames of 10,400 bytes per second | `6194cdb` | 1.44, 1.19, 1.18 | 82, 86, 263 |
| | Ledgers | 1.74, 1.50, 1.91 | 162, 159, 249 |
| 60,000 frames of 1,000 bytes per second | `6194cdb` | 1.46, 1.23, 1.33 | 222, 86, 150 |
| | Ledgers | 1.81, 1.67, 1.87 | 155, 133, 139 |

The shared disk makes the latencies inconclusive. The CPU cost is real, 0.3 to 0.7 cores. In one profile of the second load, the content checksums took 7% of all samples,
parsing the longer starts 4%, and the repair that 2,000 starts request at least 4%. The last two happen once per match, so a run of 5 s overstates them.
The benchmark's matches have no record, so `6194cdb` ran no repair at all.

A profile of the second load over 17 s shows no single cause. The content checksum took 3.7% of all samples, the second check of each vote 3.2%, and storing the checksum 2.1%.
Each is part of the design, so the code is unchanged.

## Checking segment files

A start, and a check every 10 s, read the size of every segment file. Both now cover 4,096 files, and the periodic one continues in a cycle. A start finds
absent files in the directory's listing. These are four alternating runs with 70,000 empty segments on tmpfs, on four cores of an overloaded machine:

| Files checked | Opening the store in ms | One periodic check in ms |
|---|---|---|
| All | 631, 615, 583, 529 | 508, 504, 486, 536 |
| 4,096 | 283, 332, 306, 337 | 28, 29, 24, 21 |

The rest of a start still grows with the stored bytes, by about 0.3 s for these 8.5 TiB. It lists the directory, and sums the index's segment sizes to detect a damaged index.
A cold disk was not measured.
