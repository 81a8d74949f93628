# Checking recorded histories after ledgers and audio

Model-written, by a tester that wrote neither [ledgers](ledgers.md) nor [audio](track-sequences.md).

## Method

A seeded load runs 20 matches at a time through their life cycle, on 3 coordinators, 3 origins, 4 relays and 3 or 4 archive nodes, all real processes. It records every request,
answer, frame and webhook, and a checker compares that history with [the guarantees](../docs/guarantees.md). About half of the encoders have Opus audio, which is in step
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
| 7102 | Running matches were `unknown_match`, and their IDs were granted again without archive nodes | [Empty coordinators that refused the archive nodes](ld19-shared-coordinator-address.md) took them for absent |
| 7101, 8012, 8013 | A viewer had no sound for 1 s to a whole epoch | [Audio that lags behind the video](audio-delivery.md#audio-that-lags-behind-the-video) |
| 7101 | `match.saved` counted 43 missing frames, and the replay had no gap | It counted the undecodable tail of an epoch without an End. `TestUndecodableTailOfAnEpochWithoutAnEndIsNoGap` |
| 5634181 | An index was `complete` with a lost segment for one refresh, although no frame was lost | Two answers were from before the decision, and a delayed third brought it. The relay now asks again. `TestAnswersFromBeforeADecisionShowNoLossOfItsFrames` |

## Wrong guesses and open cases

- **Sixteen clusters shared ten cores and one disk,** so etcd timed out without a fault. Seeds 7101 to 7107 violate rules with a time limit, and cannot judge those. The missing audio passed for overload too, until it recurred with the data in memory.
- **The checker was wrong five times.** Each correction follows a documented rule or the packager's intent: audio before the end of a long pause, a replaced segment of an interrupted match, the reference listing of a deleted match, a reused ID, and a stale cache.
- **A coordinator without a quorum can describe a resumed match as interrupted** (seed 7103), because its cache now holds undecided matches. It could already describe an ended one as live. [Fixed](stale-answers.md).
- **Seven viewers learned of an end over 9 s late** (seed 7101), up to 21 s, during overlapping faults of coordinators and archive nodes. They had [three causes](stale-answers.md#problem).
- **A paused origin died of SIGHUP** in two separate clusters (seeds 8011 and 8013), both paused when their launching shell exited. That suggests the kernel's signal to an orphaned process group, but was not reproduced.
- **Seeds 5634182 and 5634183 had three findings.** [The last segment of an interrupted match's index](provisional-segments.md) got another end when the encoder returned. A deleted match
  [lost `kept`](match-record.md#kept-after-a-loss-of-etcd) with the coordinators' data. A viewer missed 38 frames while two archive nodes were killed, which was not traced.
