package object

import (
	"bytes"
	"errors"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const key = cluster.MatchKey("final@1-A")

// The first run has two pages.
var framesByEpoch = map[uint32]record.RangeSet{
	1: {{First: 1, Last: maxPageFrameCount + 100}, {First: 9001, Last: 9001}},
	3: {{First: 1, Last: 70}},
}

func newFrame(epoch, sequence uint32) record.Record {
	return record.Record{Type: record.TypeFrame, Match: key, Frame: archivetest.NewFrame(key, epoch, sequence), ReceivedAt: int64(sequence)}
}

func readFrames(epoch uint32, sequences record.RangeSet, visit func([]byte) error) error {
	for sequence := range sequences.All() {
		if err := visit(new(newFrame(epoch, sequence)).Append(nil)); err != nil {
			return err
		}
	}
	return nil
}

type fixture struct {
	*s3test.Proxy
	t         *testing.T
	bucket    *bucket.Bucket
	directory string
	match     cluster.MatchRecord
	described Description
}

func newFixture(t *testing.T, server *s3test.Server) *fixture {
	config := server.NewConfig(t)
	f := &fixture{t: t, Proxy: s3test.StartProxy(t, &config), directory: bucket.NewDirectory()}
	f.bucket = testenv.Must(bucket.Open(config, func() []string { return []string{f.directory} }))(t)
	f.match.Match, f.match.Incarnation, f.match.State, f.match.EndedAt = key.Name(), key, protocol.MatchEnded, time.Now()
	f.described.Keyframes = map[uint32][]record.Keyframe{}
	for _, epoch := range []uint32{1, 3} {
		decided := cluster.DecidedEpoch{Epoch: epoch, Frames: framesByEpoch[epoch], Digest: record.EmptyDigest}
		for sequence := range decided.Frames.All() {
			frame := newFrame(epoch, sequence)
			if decided.Digest += record.HashFrame(sequence, frame.ComputeContentChecksum()); frame.Kind == protocol.Keyframe {
				keyframe := record.Keyframe{Sequence: sequence, Timestamp: protocol.ToMicroseconds(frame.Timestamp)}
				f.described.Keyframes[epoch] = append(f.described.Keyframes[epoch], keyframe)
			}
		}
		f.match.Decision.SetEpoch(decided)
		f.described.Summary.EnsureEpoch(epoch).Descriptor = &record.Descriptor{Config: protocol.StreamConfig{Codec: "vp8"}}
	}
	return f
}

func (f *fixture) storeMatch() *Reader {
	f.match.Object = testenv.Must(Upload(f.t.Context(), f.bucket, f.directory, &f.match, &f.described, readFrames))(f.t)
	testenv.RequireNoError(f.t, f.bucket.PutRecord(f.t.Context(), bucket.Record{MatchRecord: f.match}))
	return testenv.Must(NewLibrary(f.bucket).Open(f.t.Context(), key))(f.t)
}

func TestObjectOnARealServer(t *testing.T) {
	server := s3test.Start(t)
	for name, run := range map[string]func(*fixture){
		"every frame and sample returns unchanged":            checkRoundTrip,
		"a seek reads one table and one range":                checkSeek,
		"frames that differ from the decision are not stored": checkWrongFrames,
		"damage gives an error and no wrong frame":            checkDamage,
		"a cached index hides no deletion":                    checkDeletion,
	} {
		t.Run(name, func(t *testing.T) { run(newFixture(t, server)) })
	}
}

func checkRoundTrip(f *fixture) {
	reader := f.storeMatch()
	for epoch, frames := range framesByEpoch {
		for _, run := range frames {
			for query := (nodeapi.FramesQuery{Epoch: epoch, Range: run, MaxBytes: 1 << 20}); query.First <= run.Last; {
				samples := testenv.Must(reader.ListSamples(f.t.Context(), query))(f.t)
				var expectedSamples record.SampleList
				testenv.RequireNoError(f.t, reader.ReadFrames(f.t.Context(), query, func(encoded []byte) error {
					expected := newFrame(epoch, query.First)
					if !bytes.Equal(encoded, expected.Append(nil)) {
						f.t.Fatalf("frame %d of epoch %d differs", query.First, epoch)
					}
					expectedSamples = expectedSamples.Add(query.First, isobmff.DescribeSample(codec.VP8, &expected.Frame))
					query.First++
					return nil
				}))
				if len(expectedSamples) == 0 || !bytes.HasPrefix(samples, expectedSamples) {
					f.t.Fatalf("the samples before frame %d of epoch %d differ", query.First, epoch)
				}
			}
		}
	}
	for _, absent := range []protocol.FrameID{{Epoch: 1, Sequence: 9000}, {Epoch: 2, Sequence: 1}, {Epoch: 3, Sequence: 71}} {
		query := nodeapi.FramesQuery{Epoch: absent.Epoch, Range: record.Range{First: absent.Sequence, Last: math.MaxUint32}}
		testenv.RequireErrorContains(f.t, reader.ReadFrames(f.t.Context(), query, nil), "lacks frame")
	}
}

func checkSeek(f *fixture) {
	reader, keyframes := f.storeMatch(), f.described.Keyframes[1]
	var requestCount atomic.Int64
	f.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		requestCount.Add(1)
		server.ServeHTTP(w, request)
	})
	target := nodeapi.KeyframeQuery{Epoch: 1, Timestamp: keyframes[100].Timestamp + 1}
	first := testenv.Must(reader.FindKeyframe(f.t.Context(), target))(f.t)
	later := testenv.Must(reader.ListKeyframes(f.t.Context(), target))(f.t)
	frameCount, query := 0, nodeapi.FramesQuery{Epoch: 1, Range: record.Range{First: first, Last: math.MaxUint32}}
	query.MaxBytes = new(newFrame(1, first)).Size() + 1
	testenv.RequireNoError(f.t, reader.ReadFrames(f.t.Context(), query, func([]byte) error { frameCount++; return nil }))
	if first != keyframes[100].Sequence || !slices.Equal(later, keyframes[101:]) || frameCount != 2 || requestCount.Load() != 2 {
		f.t.Fatalf("the seek found keyframe %d and %d later ones, and read %d frames with %d requests; expected %d, %d, 2 and 2",
			first, len(later), frameCount, requestCount.Load(), keyframes[100].Sequence, len(keyframes)-101)
	}
}

func checkWrongFrames(f *fixture) {
	for expectedError, changeFrame := range map[string]func(*record.Record) (isOmitted bool){
		"the decision has":    func(frame *record.Record) bool { frame.Payload = []byte("another version"); return false },
		"expected frame 70":   func(frame *record.Record) bool { frame.Sequence++; return false },
		"end before frame 70": func(*record.Record) bool { return true },
	} {
		read := func(epoch uint32, sequences record.RangeSet, visit func([]byte) error) error {
			return readFrames(epoch, sequences, func(encoded []byte) error {
				frame, _ := record.Parse(encoded)
				if frame.FrameID == (protocol.FrameID{Epoch: 3, Sequence: 70}) && changeFrame(&frame) {
					return nil
				}
				return visit(frame.Append(nil))
			})
		}
		_, err := Upload(f.t.Context(), f.bucket, f.directory, &f.match, &f.described, read)
		testenv.RequireErrorContains(f.t, err, expectedError)
	}
	if names, _, err := f.bucket.Client.ListNames(f.t.Context(), "", "", 10); len(names) > 0 || err != nil {
		f.t.Fatalf("ListNames returned %v and %v, expected no object", names, err)
	}
}

func checkDamage(f *fixture) {
	last := f.storeMatch().index.Pages[3]
	name := bucket.FormatFramesName(key, &f.match.Object)
	content := testenv.Must(f.bucket.Client.ReadObject(f.t.Context(), name, f.match.Object.Size))(f.t)
	for _, offset := range []int64{last.TableOffset - 1, last.TableOffset + last.TableSize/2, f.match.Object.IndexOffset + 100} {
		damaged := slices.Clone(content)
		damaged[offset] ^= 1
		testenv.RequireNoError(f.t, f.bucket.Client.PutObject(f.t.Context(), name, damaged))
		reader, err := NewLibrary(f.bucket).Open(f.t.Context(), key)
		if err == nil {
			query := nodeapi.FramesQuery{Epoch: 3, Range: record.Range{First: 70, Last: 70}}
			err = reader.ReadFrames(f.t.Context(), query, func([]byte) error { return nil })
		}
		testenv.RequireCode(f.t, err, protocol.CodeUnavailable)
	}
}

func checkDeletion(f *fixture) {
	library := NewLibrary(f.bucket)
	requireResult := func(expected error) {
		f.t.Helper()
		if _, err := library.OpenCurrent(f.t.Context(), key); !errors.Is(err, expected) {
			f.t.Fatalf("OpenCurrent returned %v, expected %v", err, expected)
		}
	}
	requireResult(ErrAbsent)
	f.storeMatch()
	requireResult(nil)
	testenv.RequireNoError(f.t, f.bucket.DeleteMatch(f.t.Context(), key, f.match.EndedAt))
	requireResult(ErrDeleted)
	requireResult(ErrDeleted)
}

func FuzzParseTable(f *testing.F) {
	f.Add(uint32(1), uint32(2), make([]byte, 40))
	f.Add(uint32(2), uint32(1), []byte{})
	f.Fuzz(func(t *testing.T, first, last uint32, encoded []byte) {
		parsed, err := parseTable(&page{Range: record.Range{First: first, Last: last}}, encoded)
		if err == nil && (len(parsed.offsets) != int(last-first)+2 || !slices.IsSorted(parsed.offsets)) {
			t.Fatalf("the frames from %d to %d have the offsets %v", first, last, parsed.offsets)
		}
	})
}
