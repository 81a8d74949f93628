// Package object is the format in which the object store holds the frames of one match, with an index for range reads.
// internal/objectstore/bucket/README.md specifies it.
package object

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/objectstore/bucket"
)

const (
	formatVersion = 1
	// maxPageFrameCount is about two minutes of video with sound, whose table has about 50 kB.
	maxPageFrameCount = 8192
	// trailerSize is that of the index's offset, which ends the object.
	trailerSize = 8
)

// Description is what an object says of its match beside the frames.
type Description struct {
	// Summary has exactly the object's frames, and no record.
	Summary    record.Summary        `json:"summary"`
	LastFrames []record.CaptureBound `json:"last_frames,omitempty"`
	// Keyframes is by epoch, and in the order of their timestamps, which an early release let decrease.
	Keyframes map[uint32][]record.Keyframe `json:"keyframes,omitempty"`
	Variant   nodeapi.Variant              `json:"variant"`
}

type index struct {
	Version int `json:"version"`
	Description
	Pages []page `json:"pages,omitempty"`
}

// page locates consecutive frames, and the table that follows them.
type page struct {
	Epoch uint32 `json:"epoch"`
	record.Range
	Offset      int64 `json:"offset"`
	TableOffset int64 `json:"table_offset"`
	TableSize   int64 `json:"table_size"`
}

// FrameReader calls visit with the verified encoding of each frame of sequences, in order, or fails.
type FrameReader func(epoch uint32, sequences record.RangeSet, visit func(encoded []byte) error) error

// Upload stores the decided frames of match in directory, and verifies them against the decision and by reading them back.
func Upload(
	ctx context.Context, target *bucket.Bucket, directory string, match *cluster.MatchRecord, described *Description, read FrameReader,
) (cluster.StoredObject, error) {
	stored := cluster.StoredObject{Directory: directory, Name: bucket.NewObjectName()}
	name := bucket.FormatFramesName(match.Key(), &stored)
	err := target.Client.UploadObject(ctx, name, described.Summary.FrameBytes, func(output io.Writer) error {
		w := writer{output: output, match: match, index: index{Version: formatVersion, Description: *described}}
		for _, decided := range match.Decision.Epochs {
			if err := w.writeEpoch(decided, read); err != nil {
				return err
			}
		}
		encoded, _ := json.Marshal(&w.index) // strings and integers are always encodable
		stored.IndexOffset = w.offset
		err := w.writeBytes(binary.BigEndian.AppendUint64(compressBytes(encoded), uint64(w.offset)))
		stored.Size = w.offset
		return err
	})
	return stored, err
}

type writer struct {
	output io.Writer
	match  *cluster.MatchRecord
	offset int64
	index  index
}

func (w *writer) writeBytes(data []byte) error {
	w.offset += int64(len(data))
	_, err := w.output.Write(data)
	return err
}

func (w *writer) writeEpoch(decided cluster.DecidedEpoch, read FrameReader) error {
	descriptor := w.index.Summary.GetEpoch(decided.Epoch).Descriptor
	if descriptor == nil {
		return fmt.Errorf("epoch %d has no descriptor", decided.Epoch)
	}
	digest := record.EmptyDigest
	for _, run := range decided.Frames {
		for first := uint64(run.First); first <= uint64(run.Last); first += maxPageFrameCount {
			sequences := record.Range{First: uint32(first), Last: uint32(min(uint64(run.Last), first+maxPageFrameCount-1))}
			hashSum, err := w.writePage(page{Epoch: decided.Epoch, Range: sequences}, descriptor.Config.Codec, read)
			if err != nil {
				return err
			}
			digest += hashSum
		}
	}
	if decided.Digest != 0 && digest != decided.Digest {
		return fmt.Errorf("the frames of epoch %d have the digest %d; the decision has %d", decided.Epoch, digest, decided.Digest)
	}
	return nil
}

// writePage returns the sum of record.HashFrame over the frames of next.
func (w *writer) writePage(next page, codecString string, read FrameReader) (hashSum uint64, err error) {
	var sizes []byte
	var samples record.SampleList
	expected, codecName := uint64(next.First), codec.FindName(codecString)
	next.Offset = w.offset
	err = read(next.Epoch, record.RangeSet{next.Range}, func(encoded []byte) error {
		frame, err := record.Parse(encoded)
		if err != nil {
			return err
		} else if frame.Match != w.match.Key() || frame.Epoch != next.Epoch || uint64(frame.Sequence) != expected {
			return fmt.Errorf("read frame %v of match %q; expected frame %d of epoch %d", frame.FrameID, frame.Match, expected, next.Epoch)
		}
		expected++
		hashSum += record.HashFrame(frame.Sequence, frame.ComputeContentChecksum())
		sizes = binary.BigEndian.AppendUint32(sizes, uint32(len(encoded)))
		samples = samples.Add(frame.Sequence, isobmff.DescribeSample(codecName, &frame.Frame))
		return w.writeBytes(encoded)
	})
	if err != nil {
		return 0, err
	} else if expected != uint64(next.Last)+1 {
		return 0, fmt.Errorf("the frames of epoch %d end before frame %d; expected them through %d", next.Epoch, expected, next.Last)
	}
	table := compressBytes(append(sizes, samples...))
	next.TableOffset, next.TableSize = w.offset, int64(len(table))
	w.index.Pages = append(w.index.Pages, next)
	return hashSum, w.writeBytes(table)
}

// compressBytes also adds gzip's checksum.
func compressBytes(plain []byte) []byte {
	var compressed bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed) // neither a valid level nor a buffer fails
	_, _ = compressor.Write(plain)
	_ = compressor.Close()
	return compressed.Bytes()
}
