package ring

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/gobwas/ws"
	"pgregory.net/rapid"

	"tuvalo.example/spectator/protocol"
)

const frameInterval = time.Second / 30

func makeFrame(epoch, sequence uint32, size int) *protocol.Frame {
	timestamp := time.Duration(sequence) * frameInterval
	return &protocol.Frame{
		FrameHeader: protocol.FrameHeader{
			FrameID: protocol.FrameID{Epoch: epoch, Sequence: sequence}, Timestamp: timestamp, CaptureTime: timestamp,
			Kind: protocol.T0, Reference: sequence - 1,
		},
		Payload: make([]byte, size),
	}
}

func newConfiguredRing(budget *Budget) *Ring {
	r := New(budget)
	r.SetConfig(protocol.StreamConfig{Epoch: 1, Codec: "vp8"})
	return r
}

// appendFrames appends count frames of size bytes, each at its capture time.
func appendFrames(r *Ring, count, size int) {
	for range count {
		frame := makeFrame(1, r.Snapshot().Newest.Sequence+1, size)
		r.Append(frame.CaptureTime, frame)
	}
}

func TestChunksAreWebSocketMessagesThatReassemble(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.OneOf(rapid.IntRange(1, 200), rapid.IntRange(1000, 1200), rapid.IntRange(1, 200_000)).Draw(t, "size")
		source := makeFrame(1, 3, size)
		if rapid.Bool().Draw(t, "keyframe") {
			source.Kind, source.Reference = protocol.Keyframe, 0
		}
		for index := range source.Payload {
			source.Payload[index] = byte(index % 251)
		}
		frame := newFrame(0, source, nil, float64(len(source.Payload)))
		var assembler protocol.Assembler
		totalBytes := 0
		for index := range frame.ChunkCount {
			wire, messageBytes := frame.GetChunk(index)
			header, err := ws.ReadHeader(bytes.NewReader(wire))
			expectedHeader := ws.Header{Fin: true, OpCode: ws.OpBinary, Length: int64(messageBytes)}
			if err != nil || header != expectedHeader || len(wire) != ws.HeaderSize(header)+messageBytes {
				t.Fatalf("chunk %d has header %+v in %d bytes, error %v; expected %+v", index, header, len(wire), err, expectedHeader)
			}
			chunk, err := protocol.ParseChunk(wire[ws.HeaderSize(header):])
			if err != nil {
				t.Fatal(err)
			}
			assembled, complete, err := assembler.Add(&chunk)
			if err != nil || complete != (index == frame.ChunkCount-1) || complete && !bytes.Equal(assembled.Payload, source.Payload) {
				t.Fatalf("chunk %d of %d: complete = %v, error %v, or the payload differs", index, frame.ChunkCount, complete, err)
			}
			totalBytes += messageBytes
		}
		if totalBytes != frame.MessageBytes {
			t.Fatalf("MessageBytes = %d; expected %d", frame.MessageBytes, totalBytes)
		}
	})
}

func TestAppendAcceptsOnlyLaterFramesOfConfiguredEpochs(t *testing.T) {
	r := newConfiguredRing(NewBudget(1 << 30))
	checkAppend := func(epoch, sequence uint32, expected bool) {
		t.Helper()
		if actual := r.Append(0, makeFrame(epoch, sequence, 10)); actual != expected {
			t.Errorf("Append(epoch %d, sequence %d) = %v; expected %v", epoch, sequence, actual, expected)
		}
	}
	checkAppend(1, 5, true)
	checkAppend(1, 5, false)
	checkAppend(1, 4, false)
	checkAppend(1, 9, true)
	checkAppend(2, 1, false)
	r.SetConfig(protocol.StreamConfig{Epoch: 2, Codec: "avc1"})
	r.SetConfig(protocol.StreamConfig{Epoch: 1, Codec: "ignored"})
	checkAppend(1, 10, true)
	checkAppend(2, 1, true)
	checkAppend(1, 11, false)

	snapshot := r.Snapshot()
	for index, expected := range []string{"vp8", "vp8", "vp8", "avc1"} {
		if actual := snapshot.GetFrame(int64(index)).Config.Codec; actual != expected {
			t.Errorf("frame %d has codec %q; expected %q", index, actual, expected)
		}
	}
	if snapshot.KeyframeIndex != -1 || snapshot.GetFrame(4) != nil || snapshot.GetFrame(-1) != nil {
		t.Errorf("snapshot = %+v; expected indexes 0 to 3 and no keyframe", snapshot)
	}
}

func TestBounds(t *testing.T) {
	for name, test := range map[string]struct {
		budgetBytes   int64
		frameSize     int
		expectedCount int
	}{
		"time":                   {1 << 30, 100, 64},
		"bytes":                  {1 << 30, 1 << 19, 31},
		"budget":                 {5300, 1000, 5},
		"newest frame is exempt": {10, 1000, 1},
	} {
		r := newConfiguredRing(NewBudget(test.budgetBytes))
		appendFrames(r, 300, test.frameSize)
		r.Expire(300 * frameInterval)
		if snapshot := r.Snapshot(); len(snapshot.Frames) != test.expectedCount || snapshot.EndIndex() != 300 {
			t.Errorf("%s: %d frames end at index %d; expected %d and 300", name, len(snapshot.Frames), snapshot.EndIndex(), test.expectedCount)
		}
	}
}

func TestFramesWithFutureCaptureTimesAreBoundedAndExpire(t *testing.T) {
	r := newConfiguredRing(NewBudget(1 << 30))
	for sequence := range uint32(3 * maxFrameCount) {
		r.Append(0, makeFrame(1, sequence+1, 1))
	}
	if count := len(r.Snapshot().Frames); count != maxFrameCount {
		t.Errorf("ring holds %d frames; expected %d", count, maxFrameCount)
	}
	r.Expire(Retention + 1)
	if count := len(r.Snapshot().Frames); count != 0 {
		t.Errorf("ring holds %d frames after Retention; expected 0", count)
	}
}

func TestBudgetShrinksOnlyRingsAboveTheirShare(t *testing.T) {
	const limit = 1 << 20
	budget := NewBudget(limit)
	small, large := newConfiguredRing(budget), newConfiguredRing(budget)
	for range 60 {
		appendFrames(small, 1, 1000)
		appendFrames(large, 1, 100_000)
	}
	if count := len(small.Snapshot().Frames); count != 60 || budget.UsedBytes() > limit {
		t.Errorf("small ring holds %d frames and %d bytes are used; expected 60 and at most %d", count, budget.UsedBytes(), limit)
	}
	small.Close()
	large.Expire(time.Minute)
	appendFrames(small, 1, 1000)
	if budget.UsedBytes() != 0 || budget.ringCount.Load() != 0 {
		t.Errorf("%d bytes of %d rings remain; expected none", budget.UsedBytes(), budget.ringCount.Load())
	}
}

func TestEvictedFramesAreCollected(t *testing.T) {
	r := newConfiguredRing(NewBudget(1 << 30))
	appendFrames(r, 10, 1000)
	evicted, expired := weak.Make(r.Snapshot().Frames[0]), weak.Make(r.Snapshot().Frames[9])
	appendFrames(r, 56, 1000)
	runtime.GC()
	if evicted.Value() != nil || expired.Value() == nil {
		t.Fatal("expected only the frame that Append evicted to be collected")
	}
	r.Expire(11*frameInterval + Retention)
	runtime.GC()
	if expired.Value() != nil || len(r.Snapshot().Frames) == 0 {
		t.Fatal("expected the frame that Expire evicted to be collected, and later frames to remain")
	}
}

func TestRatesFollowTimestampsDuringBackfill(t *testing.T) {
	r := newConfiguredRing(NewBudget(1 << 30))
	for sequence := range uint32(60) {
		r.Append(2*time.Second, makeFrame(1, sequence+1, 1000-protocol.ChunkHeaderSize))
	}
	if rate := r.Snapshot().ByteRate; rate < 29_500 || rate > 30_500 {
		t.Errorf("ByteRate = %.0f; expected about 30000", rate)
	}
	if interval := r.Snapshot().FrameInterval; (interval - frameInterval).Abs() > time.Microsecond {
		t.Errorf("FrameInterval = %v; expected %v", interval, frameInterval)
	}
}

func TestReadersSeeConsistentSnapshots(t *testing.T) {
	const frameCount = 2000
	r := newConfiguredRing(NewBudget(1 << 30))
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for snapshot := r.Snapshot(); snapshot.EndIndex() < frameCount; snapshot = r.Snapshot() {
				for index := snapshot.FirstIndex; index < snapshot.EndIndex(); index++ {
					if sequence := snapshot.GetFrame(index).Sequence; int64(sequence) != index+1 {
						t.Errorf("index %d holds sequence %d; expected %d", index, sequence, index+1)
						return
					}
				}
				runtime.Gosched()
			}
		})
	}
	appendFrames(r, frameCount, 100)
	readers.Wait()
}

func BenchmarkAppend(b *testing.B) {
	r := newConfiguredRing(NewBudget(1 << 30))
	frame := makeFrame(1, 0, 10_400)
	for b.Loop() {
		frame.Sequence++
		frame.CaptureTime += frameInterval
		r.Append(frame.CaptureTime, frame)
	}
}
