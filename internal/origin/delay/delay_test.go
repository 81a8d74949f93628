package delay

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const testDelay = time.Minute

var testConfig = &protocol.StreamConfig{Epoch: 1, BitrateKbps: 2500}

// recordingOutput has no subscriber.
type recordingOutput struct {
	frames []protocol.FrameHeader
	events []string
}

func (o *recordingOutput) SetConfig(config protocol.StreamConfig) {
	o.events = append(o.events, fmt.Sprint("epoch ", config.Epoch))
}

func (o *recordingOutput) Append(frame *protocol.Frame) bool {
	o.frames = append(o.frames, frame.FrameHeader)
	return true
}

func (o *recordingOutput) SetState(state protocol.SourceState) {
	o.events = append(o.events, state.String())
}
func (o *recordingOutput) End(end protocol.End) {
	o.events = append(o.events, fmt.Sprint("end ", end.Last))
}
func (o *recordingOutput) SubscriberCount() int { return 0 }

func newFrame(sequence uint32, captureTime time.Duration, size int) *protocol.Frame {
	id := protocol.FrameID{Epoch: 1, Sequence: sequence}
	return &protocol.Frame{FrameHeader: protocol.FrameHeader{FrameID: id, CaptureTime: captureTime}, Payload: make([]byte, size)}
}

// Frames arrive late, twice and out of order, with arbitrary capture times.
func TestEachFrameIsReleasedTheDelayAfterItOrASuccessorArrived(t *testing.T) {
	for seed := range uint64(200) {
		random, output := rand.New(rand.NewPCG(seed, 0)), new(recordingOutput)
		q, now, arrivalTimes := newQueue(testDelay, output), time.Duration(0), map[uint32]time.Duration{}
		for index := range 100 {
			now += time.Duration(random.Int64N(int64(testDelay / 100)))
			sequence := uint32(1 + index + random.IntN(20))
			q.addFrame(newFrame(sequence, time.Duration(random.Int64N(int64(2*time.Hour)))-time.Hour, 1), testConfig, now)
			if _, isKnown := arrivalTimes[sequence]; !isKnown {
				arrivalTimes[sequence] = now
			}
		}
		for next := 0; now != never; {
			releasedAt := now
			for now = q.releaseDue(now); next < len(output.frames); next++ {
				frame, expected := output.frames[next], never
				for sequence, arrivedAt := range arrivalTimes {
					if sequence >= frame.Sequence {
						expected = min(expected, arrivedAt+testDelay)
					}
				}
				if releasedAt != expected || frame.CaptureTime > releasedAt || next > 0 && frame.Sequence <= output.frames[next-1].Sequence {
					t.Fatalf("seed %d: %+v was released at %v; expected %v, in order", seed, frame, releasedAt, expected)
				}
			}
		}
		if len(output.frames) != len(arrivalTimes) || q.byteCount != 0 {
			t.Fatalf("seed %d: released %d of %d frames, and %d bytes remain", seed, len(output.frames), len(arrivalTimes), q.byteCount)
		}
	}
}

func TestEndAndLaterEpochsWaitForTheDelay(t *testing.T) {
	output := new(recordingOutput)
	q, next := newQueue(testDelay, output), newFrame(1, 0, 1)
	next.Epoch = 2
	q.addFrame(newFrame(1, 0, 1), testConfig, 0)
	q.addFrame(next, &protocol.StreamConfig{Epoch: 2}, 10*time.Second)
	q.addEnd(11*time.Second, protocol.End{Last: next.FrameID})
	q.addEnd(20*time.Second, protocol.End{Last: next.FrameID})
	var log []string
	for now := time.Duration(0); now != never; output.events = nil {
		log = append(log, fmt.Sprint(now))
		now = q.releaseDue(now)
		log = append(log, output.events...)
	}
	expected := []string{
		"0s", "1m0s", "epoch 1", "healthy", "1m0.7s", "connecting", "1m10s", "epoch 2", "healthy", "1m10.7s", "connecting", "1m11s", "end {2 1}",
	}
	if !slices.Equal(log, expected) || !q.isEmpty() {
		t.Errorf("the output is %q; expected %q", log, expected)
	}
}

func TestDeletionEndsTheOutputAtOnce(t *testing.T) {
	output := new(recordingOutput)
	q := newQueue(testDelay, output)
	q.addFrame(newFrame(1, 0, 1), testConfig, 0)
	q.discard()
	q.addFrame(newFrame(2, 0, 1), testConfig, 0)
	if q.releaseDue(time.Hour); len(output.frames) > 0 || !slices.Equal(output.events, []string{"end {0 0}"}) {
		t.Errorf("the output has the frames %v and the events %q", output.frames, output.events)
	}
}

func TestArchiveSuppliesOnlyTheMissingFramesAtTheirEarliestBound(t *testing.T) {
	var bounds nodeapi.ArrivalLog
	for _, bound := range [][2]uint32{{301, 20}, {305, 21}, {301, 10}, {300, 19}} {
		position := nodeapi.Position{FrameID: protocol.FrameID{Epoch: 1, Sequence: bound[0]}, LastTimestamp: protocol.Microseconds(bound[0]) * 1e6}
		bounds.AddArrivals(time.Duration(bound[1])*time.Second, []nodeapi.Arrival{{Position: position}})
	}
	for sequence, expected := range map[uint32][2]float64{300: {10, 10}, 301: {10, 10}, 302: {18, 21}} {
		header := protocol.FrameHeader{FrameID: protocol.FrameID{Epoch: 1, Sequence: sequence}, Timestamp: time.Duration(sequence) * time.Second}
		if captureTime, arrivedAt := estimateCapture(bounds, &header); captureTime.Seconds() != expected[0] || arrivedAt.Seconds() != expected[1] {
			t.Errorf("frame %d was captured at %v and arrived at %v; expected %v s", sequence, captureTime, arrivedAt, expected)
		}
	}
	q := newQueue(testDelay, new(recordingOutput))
	q.addFrame(newFrame(299, 0, 1), testConfig, 0)
	q.addFrame(newFrame(303, 0, 1), testConfig, time.Hour)
	q.releaseDue(testDelay)
	missing := q.selectMissing(1, listSequences(bounds)[1])
	if expected := (cluster.RangeSet{{First: 300, Last: 302}, {First: 304, Last: 305}}); !slices.Equal(missing, expected) {
		t.Errorf("the missing frames are %v; expected %v", missing, expected)
	}
}

func TestLinesStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reservation := EstimateMemory(testDelay, testConfig)
		config, key := Config{Budget: NewBudget(reservation * 3 / 2)}, cluster.MatchKey("final@0-A").WithDelay(protocol.ToMilliseconds(testDelay))
		output := new(recordingOutput)
		first, second := NewLine(config, key, output), NewLine(config, key, new(recordingOutput))
		defer second.Close()
		testenv.RequireNoError(t, first.Reserve(testConfig))
		testenv.RequireCode(t, second.Reserve(testConfig), protocol.CodeOverloaded)
		for sequence := range uint32(100) { // four times the declared bitrate
			first.AddFrame(newFrame(sequence+1, 0, 1<<20), testConfig)
		}
		time.Sleep(testDelay)
		synctest.Wait()
		if expected := config.Budget.limit / (1<<20 + entryOverhead); !first.IsEmpty() || int64(len(output.frames)) != expected {
			t.Errorf("released %d frames; expected the %d that fit", len(output.frames), expected)
		}
		first.TrimReservation()
		testenv.RequireNoError(t, second.Reserve(testConfig))
		if first.Close(); config.Budget.GetReservedBytes() != reservation {
			t.Errorf("%d bytes are reserved; expected %d", config.Budget.GetReservedBytes(), reservation)
		}
	})
}

func TestEstimateCoversTheHeapOfAFullQueue(t *testing.T) {
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	config := &protocol.StreamConfig{Epoch: 1, BitrateKbps: 2500, Audio: protocol.AudioConfig{Codec: "opus", BitrateKbps: 48}}
	q, before := newQueue(2*time.Minute, new(recordingOutput)), measureHeap()
	for index := range 120 * 80 { // 30 pictures and 50 packets per second
		size := 120
		if index%8 < 3 {
			size = 2500 * 125 / 30
		}
		q.addFrame(newFrame(uint32(index+1), 0, size), config, 0)
	}
	actual, estimate := measureHeap()-before, EstimateMemory(q.delay, config)
	if t.Logf("heap %d, counted %d, estimate %d bytes", actual, q.byteCount, estimate); actual > estimate {
		t.Errorf("the queue takes %d bytes; the estimate is %d", actual, estimate)
	}
}
