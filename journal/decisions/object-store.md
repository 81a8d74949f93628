# Recordings in an object store

Status: current. Package: `internal/objectstore`.

**Problem.** Thirty days of the peak are 8.64 million matches and 1.6 PB, which three copies on disks triple. Their records also broke etcd: with 8.64 million,
a coordinator needed 6.5 GiB and 27 of 40 starts failed. So both the frames and the records must leave the cluster, and every guarantee about a replay, a `keep`,
a deletion or an ID must hold without them. [The format](../../internal/objectstore/bucket/README.md) has the result. The options below were compared by reasoning, unless they have numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Who reads the bucket for a replay? | The archive nodes, behind the API that relays already use. The relay changed by five lines, so the spectator delay, the limits of URL tokens and every ETag hold by construction. A node with a tombstone answers from the bucket, so a download needs no switch | The relays, as first planned. That saves a hop, but gives 120 hosts that face the internet the credentials for every recording, where today they need a signed URL for each |
| How many objects? | One with all frames, one record and one entry by end time | One for each segment: 300 writes for a match instead of about 25 parts, and each deletion as many |
| How is an object verified? | By the decision's digest while it is written, and by reading it back. That doubles the traffic to the store | Checksum trailers, which several servers refuse. The answer to a completion, which can be an error in a 200, or `NoSuchUpload` after a success |
| What orders two changes of a released match? | etcd. The record returns there for the request, so preconditions, refusals and retries are the existing code | Conditional writes, which not every server has |
| What do the nodes store on a release? | An ordinary tombstone. Compaction, repair, digests and the copying of tombstones stay as they are, and the import asks the bucket before it believes one | A second kind of tombstone. Four places copy tombstones by key alone, and each would have turned a release into a deletion |
| Is an ID taken? | The bucket says, with a timeout of 200 ms, and etcd keeps four bytes for each released ID. That is 40 MB in 65,536 keys for ten million | A key for each ID, which is the index that filled the heap. Only the bucket, which in an outage must refuse every start or admit every reuse. Only the hashes, which need a scan of the bucket after each loss of etcd |
| Whose recording is it? | That of a random directory, which etcd and at least half of the archive nodes name | A name derived from the credentials or addresses, which two clusters can share |
| Which SDK? | The AWS SDK's S3 client alone. Without its `config` package it has no credential chain, so it cannot contact a metadata address | Its transfer manager, which has its own checksum setting and no read-back |

## What cannot be distinguished

A new cluster finds another's directory. Either that cluster is lost and this one replaces it, or it still runs with a longer retention. The safe default serves the recordings and changes none,
until `--object-store-adopt`.

A deletion finds no object. Either none was uploaded, or a paused coordinator is about to write the record. So every deletion stores a tombstone in the bucket, and is not confirmed during an outage.

## The position of an alias

The index by ID has only original IDs, and a list first showed an alias at that position. `a.3f9a01c2b7de` then preceded `a-1`, a search for `a.3f` missed it, and a page could exceed its limit.

| Option | Result |
|---|---|
| An index of the matches that have an alias | Whether one has it depends on etcd and on other directories, and changes without a write to the bucket |
| An entry for every match's possible alias | A further write for each match, and half of each page would be empty |
| Looking up the prefixes of the cursor that end before `-`, `.` or its end (chosen) | No new object. A page costs one more lookup for its cursor, and one for each such prefix whose aliases sort within it |

That needs the alias to extend the ID, and an alias keeps only 115 characters. Such an alias could be listed, but every request for it was `unknown_match`. A scan of the IDs with the same 115 characters
would grow with history, so only longer IDs get an entry in `aliases/`, which costs a page one list.
An upload from before that index has no entry until its next `keep`, so a lookup that misses the index falls back on that scan. Adding the entries afterwards was rejected, because a cluster
may not write to another's directory, where most collisions are. A list by ID first omitted such an alias if a page's boundary or the prefix separated it from its original ID.
That boundary then starts with the same 115 characters, so only such a page scans, and only if their aliases sort within it. It costs one request for each 1,000 IDs that share those characters.

## A replay without its former nodes

A signed URL does not change with the move, so it names only the former nodes. A relay learned of the move from a coordinator or from one of their tombstones, and without both the replay was `unavailable`.
It now asks the other archive nodes for the object. That infers nothing from silence: the bucket has a record only after the final decision, and a deletion is confirmed only after its tombstone is there.
An unconfirmed deletion may not show yet, as when a former node answers. If the bucket lacks the record or fails, the answer stays `unavailable`.

Asking the bucket after every failed quorum was rejected, because an outage of two nodes would add requests for all their live matches, and wait for a bucket that hangs.
The search runs only without a coordinator's answer, omits the nodes that have just failed, and takes at most 3 s.

## IDs after a loss of etcd

A recorded history (seed 9323) published an ended match again. etcd had lost its hashes of the released IDs 39 s earlier, and the bucket, which had worked in between, was cut off. That counted as part of the
fault model, but nothing ever restored the hashes. After one loss of etcd, every later outage, or one answer slower than 200 ms, could grant an earlier ID again.

| Option | Result |
|---|---|
| Refuse starts while the bucket fails, once etcd has lost data | An outage of the bucket would stop live matches |
| Ask the archive nodes for their tombstones | A start would wait for all nodes, and they can be replaced |
| Read the whole index whenever a coordinator starts | 10,000 lists for ten million matches, at each restart |
| Read `ends/` back to the time of the last pass, which etcd stores (chosen) | A total loss reads everything once, and a rollback needs no detection. An ordinary pass reads 20 minutes of ends |

A full pass writes the shards once for each million IDs, because a write for each page would rewrite every shard 150 times. These sizes are computed, not measured.
A hash can outlast a match that is deleted during a pass, which only refuses a start under its ID during an outage.

## Wrong guesses

- The first design wrote the record into the bucket before etcd knew the object. Two coordinators could then write one version with two objects, and the winner would remove the loser's
  frames after the loser's record had replaced its own. etcd now chooses first.
- A tombstone that must precede the removal of objects makes a full bucket impossible to empty. The objects now go anyway, because etcd has the deletion.
- SeaweedFS lists names beyond the prefix if `start-after` follows it. The first test of pages found that, before any deletion used such a list.
- SeaweedFS accepts one write and then delays all others until 15 s after its start. The test server counted as ready too early, and the first tests took 30 to 55 s each.
- An upload continues when the coordinator turns to another node, so it could end after the release had removed the others, and stay for good. A node now removes a result that nobody fetches.
- After a loss of etcd, the first archive node to return was enough to choose a new directory, which the nodes never stored. The choice now waits until the silent nodes cannot name an earlier one.
  An independent check still got a second directory on four nodes with emptied disks, and the next loss of etcd disowned its 11 matches. Half of the nodes now suffice, and uploads go only to a directory that they name.
- `tuvalo backup` took a cluster whose matches had all moved for one that had lost them, and refused to replace the previous file.

## Measurements

SeaweedFS 4.18 and the whole cluster shared three cores, over loopback. Each figure is one run. The matches have one frame, and the cluster has one coordinator.

| Matches in the bucket | 300 | 20,000 |
|---|---|---|
| The newest 100, p50 / p99 in ms | 51 / 94 | 63 / 111 |
| 100 by ID from a random one | 54 / 88 | 74 / 135 |
| Search by a prefix | 5 / 10 | 10 / 22 |
| Replay ticket | 3.5 / 7.8 | 7.3 / 14.3 |
| Start | 3.7 / 10.7 | 5.0 / 17.4 |
| Deletions per second, 16 clients | 176 | 134 |

After an outage, 200 small matches moved in 3.6 s, and 8 of 50 MB in 2.7 s, with TLS between the nodes and a proxy before the store.
Filling took 4 ms for each match, so ten million were not tried. A request for a released match costs the same three requests at any size, but the server's own cost may grow.

`tuvalo-bench history --object-store --window 10s` **misses several limits** on those three cores, which then run nine nodes, the load and the store, on a busy host. It is not known how
much of that remains with a store on other machines. The second run has the limit of 20 deletions a second, and a busier host, as its empty cluster shows. The limits are in brackets.

| Matches | 5,000 | 2,500 |
|---|---|---|
| Start, p99 in ms | 141 (48) | 325 (198) |
| End | 247 (78) | 376 (348) |
| Replay ticket | 208 (20) | 649 (63) |
| Slowest kind of list | 239 (200) | 322 (200) |
| Deletions per second, and the p99 of saving | 74, and 24 (17) | 20, and 26 (23) |
| Moves per second of the 12 offered, and the p99 of saving | 11.5, and 35 (27) | Not run |
| Idle coordinator, cores and MiB of heap | 0.07 and 19 | Not run |

The empty cluster's tickets are for records in etcd, so a ticket that needs three requests to the bucket will hardly come within 1.5 times their latency.

The tests stop one match at each request of a move and of a deletion, and then kill the coordinator, the archive nodes and the store, roll etcd back, or erase it.
A model-written load also published, kept, deleted, listed and replayed for 100 s on three coordinators and four archive nodes, through 18 kills and 8 pauses of nodes, and one kill and 5 pauses
of the store. All 769 remaining matches replayed whole there and on a new cluster, none of 130 deleted ones returned, and no object with frames was left over.

## Costs

- Each listed match costs a list, a check of its tombstone and a cached read. Trusting the index would save two, but a late write could then show a deleted match.
- Tombstones stay for good, in the bucket and on the nodes.
- A start waits for one list of the bucket, and a ticket for a released match for three requests.
