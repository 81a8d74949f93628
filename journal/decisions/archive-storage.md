# Archive storage: shared segments with a checkpointed index

Status: current. Package: `internal/archive/store`.

## Problem

A node receives 2,000 interleaved matches, must sync each frame within tens of milliseconds, and should reach its disk's
sequential rate. Neither memory nor restart time may grow with the total stored.

## Options

- **A file per match** needs 2,000 syncs per commit. It was not built.
- **Frames in Pebble**, with 128 MiB memtables, no compression and three compaction threads; and the same with value
  separation (`pebble-blob`), which avoids rewriting values in compactions.
- **Shared segments** with group commit. The index of recent records is in memory, and goes to Pebble once per segment
  as one key per match and block of 256 frames.
- `file` writes only the payloads to one file with the same group commit. It is the disk's limit.

`go run ./experiments/archive-storage write --directory D --engine E --duration 15s`, with 2,000 matches and incompressible
frames of 10.4 kB on average, on 4 cores of an AMD EPYC virtual machine with ext4 on a virtual disk. Builds and tests
ran on the same disk, and its rate drifted, so the engines alternated in three rounds.

| Engine | Payload MB/s | Share of `file` | Cores | p99 latency at saturation |
|---|---|---|---|---|
| `file` | 298, 379, 437 | | 1.0 | 264 to 336 ms |
| `segments` | 296, 386, 505 | 99%, 102%, 116% | 1.0 to 1.1 | 235 to 409 ms |
| `pebble` | 171, 187, 234 | 57%, 49%, 54% | 1.8 to 2.3 | 1.2 to 2.1 s |
| `pebble-blob` | 215, 214, 227 | 72%, 56%, 52% | 1.6 to 1.7 | 1.1 to 1.2 s |

| One run each | `segments` | `pebble` |
|---|---|---|
| 14,000 frames/s (146 MB/s) for 20 s: p50, p99, cores | 5.1 ms, 13.4 ms, 0.43 | 2.0 ms, 27.3 ms, 2.20 |
| Frames of 200 bytes, unpaced for 5 s | 1,098,000/s | 275,000/s |

Runs of 15 s favor Pebble, because they end with unflushed memtables and compaction debt. Even with value separation it
writes each byte twice, to its log and to a blob file. Its median latency is lower because the store waits 4 ms between syncs.

After 25.5 GB (80 s at 317 MB/s) and an exit without closing, with the guest's page cache evicted, three restarts took
139, 510 and 19 ms; only the first had a tail to scan. A seek, including reading up to the requested frame, had a p99 of
12 to 15 ms and a maximum of 21 ms. The index took 24 MB. The host may have cached the virtual disk.

## Choice

Segments. The cost is that deletion needs compaction, and that a replay makes one random read per frame, which suits SSDs only.

## What was wrong at first

- The disk was expected to write 190 MB/s. It varied between 227 and 437 MB/s within minutes, so a ratio to a baseline
  measured once would have meant nothing.
- A scrub forgot the frames of a missing segment only in memory, and then removed the segment from the index. After a
  crash the node claimed those frames again, and no later scrub could notice. It now writes a checkpoint in between.
- Only a corruption error from opening Pebble led to a rebuild. A flipped bit in a table surfaces at the first read instead.
- Searching for the next valid checksum after damage would accept a record that a publisher had embedded in a payload,
  such as a tombstone for another match. Hence the random separator, at 8 bytes per frame.
