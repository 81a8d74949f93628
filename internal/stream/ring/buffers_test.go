package ring

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/protocol"
)

func TestSizeClassesFitAndWasteLittle(t *testing.T) {
	capacities := map[int]int{}
	for size := 1; size <= 2*protocol.MaxFrameSize; size += 1 + size/5000 {
		class, capacity := getSizeClass(size)
		if classOfCapacity, _ := getSizeClass(capacity); capacity < size || capacity > size+size/8 || classOfCapacity != class ||
			capacities[class] != 0 && capacities[class] != capacity {
			t.Fatalf("size %d has class %d and capacity %d, which has class %d", size, class, capacity, classOfCapacity)
		}
		capacities[class] = capacity
	}
}

func TestBuffersAreReusedOnlyWithoutReaders(t *testing.T) {
	const frameCount = 1000
	r := newConfiguredRing(Config{ReusesBuffers: true})
	countBuffers := func() int {
		buffers := map[*byte]bool{}
		for range frameCount {
			appendFrames(r, 1, 100)
			buffers[&r.Snapshot().GetFrame(r.Snapshot().EndIndex() - 1).Wire[0]] = true
		}
		return len(buffers)
	}
	// Under the race detector, sync.Pool discards a quarter of the buffers.
	if count := countBuffers(); count > frameCount/2 {
		t.Errorf("%d frames without a reader used %d buffers", frameCount, count)
	}
	oldest := r.BeginRead().Frames[0]
	defer r.EndRead()
	expected := bytes.Clone(oldest.Wire)
	if count := countBuffers(); count != frameCount || !bytes.Equal(oldest.Wire, expected) || len(r.retired) > maxRetiredCount {
		t.Errorf("during a read, %d frames used %d buffers and retired %d; the read frame is %x", frameCount, count, len(r.retired), oldest.Wire)
	}
}

func TestConcurrentReaderNeverSeesAReusedBuffer(t *testing.T) {
	r := newConfiguredRing(Config{ReusesBuffers: true, MaxBytes: 1})
	appendFrames(r, 2, 200) // the first has no valid reference
	var finished atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		appendFrames(r, 50_000, 200)
		finished.Store(true)
	})
	for !finished.Load() {
		frame := r.BeginRead().Frames[0]
		chunk, err := protocol.ParseChunk(frame.Wire[wsframe.ExtendedHeaderSize:])
		r.EndRead()
		if err != nil || chunk.FrameID != frame.FrameID {
			t.Fatalf("the buffer of frame %v holds frame %v, with error %v", frame.FrameID, chunk.FrameID, err)
		}
	}
}
