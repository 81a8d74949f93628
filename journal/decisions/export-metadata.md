# Declaring the formats that the frames have

Status: current. Package: `internal/media/isobmff`.

A reading of the specifications found five wrong declarations, none of which was seen to break playback.

| Fault | Correction |
|---|---|
| `CODECS` and `RESOLUTION` came from the epoch's config, although an input can change its size within an epoch | An archive node derives them from one keyframe of each format |
| One `avc1` entry covered several parameter sets | `avc3`, with the largest size and level where the whole file is known |
| A growing file set `default-base-is-moof` under the brand `isom`, and AV1 lacked the brand `av01` | Other brands |
| Fragment sequence numbers restarted at each epoch | They continue |
| The level of VP9 assumed 30 frames per second | It follows the highest rate of any second |

## Finding the formats

Reading every keyframe would make the first byte of an hour's file wait for 1,800 reads. The sample index instead has a checksum of each keyframe's
parameter sets, and a reader fetches one keyframe for each of at most 32 checksums. Saving a frame therefore parses no SPS.
Entries of earlier releases lack the checksum, so the archive node reads those keyframes. For the multivariant playlist it stops after 0.67 s,
and can then miss a format that begins late in a long recording of an earlier release.

## `avc1` or `avc3`

| Option | Verdict |
|---|---|
| `avc3` everywhere | Correct, but it would change the entry of every downloaded file for a rare input, and editors were not available to test |
| One sample entry, or one `EXT-X-MAP`, for each format | It moves the bytes of a growing file, and a live playlist would need the checksums in every listing |
| `avc1` in an index whose keyframes agree, and `avc3` where later keyframes are unknown | Chosen |

hls.js, Shaka Player and Chromium's own player accept `avc3`. Safari was not available.

## Downloads that span the upgrade

No correction changes a size before the last frame: the `ftyp` box keeps four brands, and `avc3` has the length of `avc1`. Any splice of an old and a new file
is therefore valid. `TestReleasedDataOpensWhole` masks the three corrected fields and compares all other bytes. The ETags have a new suffix.

`TestExportsDeclareTheCodecsSizesBrandsAndLevelsOfTheirFrames` covers all five faults.
