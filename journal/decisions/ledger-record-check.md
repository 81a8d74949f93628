# Checking recorded histories after ledgers and audio

Status: findings. Package: `audit`.

Model-written, by a tester that wrote neither [ledgers](ledgers.md) nor [audio](track-sequences.md).

## Method

A seeded load runs 20 matches at a time through their life cycle, on 3 coordinators, 3 origins, 4 relays and 3 or 4 archive nodes, all real processes. It records every request,
answer, frame and webhook, and a checker compares that history with [the guarantees](../../docs/guarantees.md). About half of the encoders have Opus audio, which is in step
with the video, 60 ms behind or 40 ms ahead. Faults are kills, pauses, partitions, packet loss, empty, old, rolled-back and damaged disks, decommissions, removals,
archive restarts during a coordinator outage, and the loss of all coordinators' disks. At the end, every match is read again through restarted relays, with one archive node down and a second down or restarted.

| Promise | Rule |
|---|---|
| A replay has every saved frame of both tracks, or fails | Replays, segments, MP4 and IVF files are parsed and compared with what the encoder wrote |
| A playlist only grows (new) | Its text is a prefix of every longer one, and one relay process never serves a shorter one |
| A recording is decided once (new) | Every listed frame is in the final replay. After an End, replays and files are equal |
| Only an interrupted match's `index.json` can change (stricter) | Only its last segment, and only if the encoder returns |
| Records and schedules survive a loss of etcd (stricter) | The checker excuses only webhooks, the last 2 s of changes, and deleted IDs |
| One encoder, a final End, permanent deletion, ordered webhooks, decodable live frames | As before, and for each track |

Each of 53 mutations of a history was detected, in at least one of three histories. One was missed at first, because it did not change a match of 2.6 s, and was corrected.

## Results

| Load | Seeds | Faults | Saved frames | Result |
|---|---|---|---|---|
| Histories, during the fixes | 7100 to 7107, 8011 to 8013 | 384 | 358,981 | The three bugs below, and the open cases |
| Histories, after the fixes | 8021 to 8025 | 114 | 189,659 | No violation |
| Power loss, disk errors and damage on ext4 | 7201, 7202, 8014 | 67, with 10 power losses | 72,224 | No violation |
| Outages beyond the resend buffer, with 2,614 frames in gaps | 7301, 7302, 8015 | 53 | 94,198 | No violation |
| Operators' procedures | 7401, 7402, 8016 | 36 procedures | 81,544 | No violation |
| Short matches with several epochs | 7501 | 12 | | No violation |

The histories have 198,662 requests, 7,519 playlists, 9,425 reads of finished recordings, 2,525,334 live frames and 4,188,933 replayed ones. Of their saved frames, 247,119 are audio.

Data of `6194cdb`, `3c65ee8` and `8af61b8` opened whole in ten upgrades, with gaps, kills, credentials and replaced nodes. MP4 files of `6194cdb` differ only in the fields that the changelog corrects.

Of the 111 reproductions of earlier bugs, 104 passed at once, with `if_revision`, `tuvalo restore` and the internal paths adapted. Two show the documented default of LD10. One needed noise in place of filler
data, which publishers now remove, and one did not expect its fenced connection to close. Three failed or were stopped on an overloaded machine, and passed on a quieter one.

## Bugs

| Seed | What the history showed | Cause and test |
|---|---|---|
| 7102 | Running matches were `unknown_match`, and their IDs were granted again without archive nodes | [Empty coordinators that refused the archive nodes](../bugs/ld19-shared-coordinator-address.md) took them for absent |
| 7101, 8012, 8013 | A viewer had no sound for 1 s to a whole epoch | [Audio that lags behind the video](audio-delivery.md#audio-that-lags-behind-the-video) |
| 7101 | `match.saved` counted 43 missing frames, and the replay had no gap | It counted the undecodable tail of an epoch without an End. `TestUndecodableTailOfAnEpochWithoutAnEndIsNoGap` |
| 5634181 | An index was `complete` with a lost segment for one refresh, although no frame was lost | Two answers were from before the decision, and a delayed third brought it. The relay now asks again. `TestAnswersFromBeforeADecisionShowNoLossOfItsFrames` |

## Wrong guesses and open cases

- **Sixteen clusters shared ten cores and one disk,** so etcd timed out without a fault. Seeds 7101 to 7107 violate rules with a time limit, and cannot judge those. The missing audio passed for overload too, until it recurred with the data in memory.
- **The checker was wrong five times.** Each correction follows a documented rule or the packager's intent: audio before the end of a long pause, a replaced segment of an interrupted match, the reference listing of a deleted match, a reused ID, and a stale cache. [A review](#the-five-corrections) found all five too wide.
- **A coordinator without a quorum can describe a resumed match as interrupted** (seed 7103), because its cache now holds undecided matches. It could already describe an ended one as live. [Fixed](stale-answers.md).
- **Seven viewers learned of an end over 9 s late** (seed 7101), up to 21 s, during overlapping faults of coordinators and archive nodes. They had [three causes](stale-answers.md#problem).
- **A paused origin died of SIGHUP** in two separate clusters (seeds 8011 and 8013), both paused when their launching shell exited. That suggests the kernel's signal to an orphaned process group, but was not reproduced.
- **Seeds 5634182 and 5634183 had three findings.** [The last segment of an interrupted match's index](provisional-segments.md) got another end when the encoder returned. A deleted match
  [lost `kept`](match-record.md#kept-after-a-loss-of-etcd) with the coordinators' data. A viewer missed frames after two archive nodes were killed, [probably through the load's own fault](#the-missed-frames-of-seed-5634182).

## A second check

Model-written, by another tester that wrote neither the product's changes nor the corrections above.

### The five corrections

| Correction | What it excused beyond the documents | Rule now |
|---|---|---|
| Audio before the end of a long pause | It applied to an epoch's first segment too. The manual did not mention the omission at all | Only later segments. [The manual](../../docs/replay.md#sound) has it |
| A replaced segment | Any encoder that had written one more frame counted as returned, as nearly every killed one has. A shorter final list also excused it | The segment is `provisional`, and the next frame was stored. Its URL must keep its bytes if its frames stay |
| The reference of a deleted match | The latest listing could be a short one | The longest |
| A reused ID | Every rule for that match, lost frames included. Any loss of etcd also excused earlier answers, all webhooks of the run, and replays of deleted frames | Only rules of the life cycle, from the loss on, for matches that precede it. Frames are excused only if a second encoder wrote some |
| A stale cache | Any answer within 10 s of a fault of any coordinator | Only one that is marked `stale`, and that mark needs a fault |

Three checks had tested less than they claimed:

- **Live frames counted only if they were saved within 0.5 s,** so no rule judged delivery during an archive outage. One does now.
- **The load for gaps often made none,** because the third node or an origin kept the frames. It now stops all three, restarts both origins, and fails without a gap.
- **A successful end request bound no later answer during a fault.** A new mutation showed that. Of 57 mutations, 56 are detected, and one had no candidate in that history.

Some tightened rules were then too strict, and failed on documented behavior: a stale description of an ended match, and the viewers, lists and empty replay of a reused ID. A deletion that is cut from
every archive node, or that a loss of etcd follows within 2 s, now counts from its confirmation. Nobody else has reviewed these changes.

### The missed frames of seed 5634182

Only the log of that run remained, and two repetitions did not miss frames, so the cause is inferred. The repetitions show that the match had audio, so the 38 sequences were about 15 pictures, the tail of a GOP.
They also place the viewer's join at the start of 25% packet loss on its first relay, which ended 15 s before the missed frames. The checker could judge only the last 2 s of that epoch.

| Experiment | Result |
|---|---|
| 25 outages of two archive nodes, and no other fault | Viewers missed none of 54,709 frames that were not saved within 0.5 s. The greatest age at the load's own clients was 0.22 s |
| 25% loss for 4.6 s to 200 of the load's own clients, and no archive fault | 23 still missed frames over 2 s later, for up to the 24 s that were observed. Ages reached 0.7 s in a similar run, and a reduced viewer skips a GOP's tail above 0.4 s |
| The same without the relay's pacing of short queues | 8 |
| The same with pacing, and Acks as the protocol requires | 0 |

The load's client sent an Ack only when a further message arrived. A relay whose window had shrunk then waited for each heartbeat, measured about 150 kbit/s on loopback, and kept the viewer reduced.
The client is corrected. The two runs of `main_job` that [lost frames](audio-delivery.md) had no such client, so they do not have this cause.

With correct Acks, half of the connections were still paced 12 s after the loss, without losing frames. In both such runs, one relay took the loss for a full uplink, and refused replays as `overloaded` up to 70 s later.

### Results

Each round has three histories, a load with power losses, one with gaps, one with operators' procedures, and an upgrade from `6194cdb`.

| Seeds | Product | Checks that passed |
|---|---|---|
| 5688941 to 5688946 | With the [remaining cases of ledgers](ledger-remainders.md) | 5 of 7 |
| 5692471 to 5692476 | The same | 4 of 7. One failure was the new demand for a gap |
| 5700091 to 5700096 | With the fixes of restores | 5 of 7 |
| 5702651 to 5702656 | With the [index of matches](match-index.md) | 4 of 7 |
| 5729521 to 5729526 | With the fixes below, and lists by prefix and by end | 6 of 7 |
| 5735031 to 5735036 | With the later changes of the scheduler and the relays | 6 of 7. The failure was the checker's, on a reused ID |
| 9301 to 9303 | With an object store that is killed, paused and cut off | 0 of 3. The host took half of the CPU time, and all violate rules with a time limit |
| 9311 to 9313 | The same without that, and 180 moved matches | 2 of 3 |
| 9313 and 9323 | With the fix of its directories | 0 of 2. Each used one directory. The checker cannot yet judge a deleted ID that is scheduled again, or an alias |

No run lost a saved frame of a match that the load could identify, and none changed a finished recording after the first finding below. Of the 111 reproductions, 109 passed on the first attempt, and the other two show the default of LD10.

Data of all three releases opened with identical frames, with and without the coordinators' data. A finished match's playlist and segments kept their bytes, apart from the target duration of `3c65ee8`,
which `6194cdb` had already raised. The initialization segments, and the MP4 file of `6194cdb`, changed together with their ETags. `8af61b8` served none of these.

### Findings

| Seed | What the history showed | Cause and outcome |
|---|---|---|
| 5634182, repeated | A finished MP4 file differed between two reads | The match began without an archive quorum, so its first descriptor had no ledger and counted as one of `3c65ee8`. `TestEpochThatStartsBeforeItsFirstLedgerIsNoLegacyRecord` |
| 5688943 | A restore undid a confirmed change of the title | [Fixed](match-record.md#a-reschedule-that-a-restore-undid) |
| 5688943, 5692473 | Unmarked lists and tickets showed started matches as scheduled during a restore | [Fixed](stale-answers.md#decision) |
| 5702651, 5702652 | Waiting viewers stopped 14 to 20 s after their relays knew of the end | The ticket that confirms an end waited for an interval that earlier faults had doubled. `TestWaitingViewerConfirmsEachEndSoonHoweverManyTicketsPreceded`. **Open** in the browser's client |
| 5700091 | A coordinator logged a panic | etcd closes a connection that way. `TestRefusedRaftMessageAbortsItsConnectionAndOtherPanicsRemain` |
| 5700092 | A relay served a match 5.3 s after a coordinator described it as deleted | All coordinators were cut from all nodes, and the deletion had answered `unavailable`. No relay can tell that from an outage without a deletion. The 5 s count from its confirmation |
| 5688942 | The load's own clients missed 6 s of frames | They dropped their ticket while no coordinator ran. They keep it now |
| 5692471 | A replay was `unavailable` 40 ms after the grant of a scheduled match | A coordinator that had paused for 110 ms still had the schedule in its cache, and the record reaches the archive nodes after 100 ms. So nothing named the first ledger. A replay's lookup now says that the match has started, and a coordinator that has cached a schedule then reads etcd. Doing so for all lookups would send those of waiting viewers' relays there too. `TestReplayLookupBypassesACachedSchedule` |
| 5729522 | One viewer missed 8 frames during a decommission | Seven checks kept nine cores 90% busy, and ages rose to 1.3 s in five matches. With two clusters on those cores, the same seed and fault gave at most 0.1 s, twice |
| 9313 | The end of the cluster's own match was `forbidden`, as that of another cluster | After a loss of etcd, the coordinators created a second directory in the object store, and 11 matches moved there. The archive nodes named only the first, so the next loss made them foreign. Uploads now go only to a directory that the nodes name |
| 9323 | An ended match was published again, and the first got an alias | etcd had been lost, and the object store was cut from the coordinators. The coordinators [now read the IDs back](object-store.md#ids-after-a-loss-of-etcd) from it |
| 9323 | A list by ID had that alias before its original ID | [Fixed](object-store.md#the-position-of-an-alias) |
| 9302 | The index of a moved match was `unavailable` | Its URL named three former nodes, of which two were down and one removed, and the coordinator's answer took over 500 ms. The relay [now tries the object store](object-store.md#a-replay-without-its-former-nodes) |

Two experiments on packet loss (seeds 9114 and 9115) violated rules with a time limit while three clusters shared nine cores with two test suites. They were not traced further.
The load now records the idle time of its cores and any stall of the host, and keeps a failed run's history on disk.

## After all fixes

On `a51fab15`, with all 32 cores and no other load, seeds 5757281 to 5757286 and the old data passed all seven checks. They had no object store.

## With an object store, after its fixes

The seven seeds with an object store ran once each with the [fixes of aliases, replays and lost IDs](object-store.md#the-position-of-an-alias), at least three cores for each history, and the same checker.
The author of those fixes ran and traced them, so this check is not independent. The host did not stall.

| Seeds | Result |
|---|---|
| 9301 to 9303, 9311, 9312 | No violation, in 134 faults and 229,840 saved frames |
| 9313 | Two rules are violated, in one match each |
| 9323 | Nine rules are violated, all in one match |

All three findings involve a deleted match and a loss of etcd, which forgets its ID. The rules were not changed, so these two histories count as failed.

| Seed | What the checker reports | What the history shows |
|---|---|---|
| 9313 | A waiting viewer gets no end | A schedule was cancelled, etcd was lost, and the load scheduled the ID again. The viewer joined that second schedule. The rule recognizes a reused ID only by a grant |
| 9313 | A deletion is undone | It was not. The last successful description came from an isolated coordinator and was marked `stale`, and all later ones were `unknown_match`. The checker takes that stale one for the final state |
| 9323 | Saved frames are missing or differ | The coordinators were killed during a deletion, whose tombstones had reached the nodes. A second encoder then used the ID. Only relays reported the deletion, and the checker counts only a coordinator's report, so it compares two matches |

The earlier run of 9303 had also served a deleted match. That deletion was never confirmed, and etcd was lost before a node had stored it.

## An independent check of upgrades, differences and stalling hosts

A model that wrote none of the changes since `88be0893` ran these on `d39e9849`, and the last three histories on `b61cf877`. Each ran once, on one machine.

It first traced the three findings above again, and agrees that the checker was wrong. The [manual](../../docs/http-api.md#delete-a-match) lets a deleted ID start a match once etcd is lost.
With the three rules corrected, both histories pass. The checker's mutations that go undetected are the same before and after the correction.

| Check | Result |
|---|---|
| Seven histories, seeds 77101 to 77131: overlapping faults, outages, loss of etcd with and without an object store, mixed releases, stalling hosts, and slow paths to an origin with kills | No violation, in 246 faults and 288,906 saved frames |
| Power loss, gaps, operator procedures, and the data of `88be0893` | No violation |
| A rolling upgrade from `88be0893` with credentials, in the manual's order and in reverse | No saved frame was lost. Both histories fail the checker, as explained below |
| Clients of either release with nodes of the other, with a paused relay and a killed origin | No violation |
| The lists, tickets and status of every coordinator and relay against a model, after 46 kills, pauses, partitions and empty disks of coordinators. 21 had mixed releases | All agreed within 12 s, except once after 27 s |
| 152 end requests, three quarters with an RTMP backlog. For 136, the asked coordinator, an origin or an archive node failed within 0.4 s | Every picture was saved. Four requests got `unavailable` before they had committed anything, and were not repeated. All other matches ended |
| `steal_cpu` of 50 to 70% on all nodes, on each whole role, in turns, and on two or three archive nodes with kills and a lost disk | No violation and no missed frame. etcd's leadership moved at most twice in a run |
| Viewers at 140 to 280 ms, with two relays and an origin failing together | No missed frame |
| An origin's traffic to encoders limited to 60 kbit/s, while the other origin of their matches is dead for 5 s | Viewers missed up to 6 s. Every frame was saved, and none was encoded twice |

The last case leaves a match without a usable origin, and a replacement takes longer than that outage.

Both upgrades changed the bytes of one segment under the same name. The packaging of sound changed after `88be0893`, so old and new relays differ, and so do their ETags.
In one upgrade, viewers also missed a picture and 220 ms of sound, when all nodes were new and an encoder continued after a pause of 5.7 s. Its publisher skipped to a keyframe, probably because the
receipt of the last frame was still unread. The scenarios exempt such a fault of the encoder, and this checker does not.

The 27 s followed an isolation of all coordinators, during which a relay was killed. Other tests shared the cores then, and the differing view was not recorded.
A coordinator that [takes itself for overloaded](../../internal/coordinator/README.md) would explain it. Six repetitions on idle cores took 8 to 10 s.
