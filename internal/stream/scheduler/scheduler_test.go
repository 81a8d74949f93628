package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const frameInterval = time.Second / 30

// fixture drives one Subscriber by direct calls.
type fixture struct {
	Subscriber
	now     time.Duration
	ring    *ring.Ring
	last    protocol.Cursor
	payload []byte
}

func newFixture(options Options) *fixture {
	f := &fixture{ring: ring.New(ring.NewBudget(1 << 30)), payload: make([]byte, 100_000)}
	f.startEpoch(1, 0)
	f.Init(0, options)
	return f
}

func (f *fixture) startEpoch(epoch uint32, timestamp time.Duration) {
	f.ring.SetConfig(protocol.StreamConfig{Epoch: epoch, BitrateKbps: 2500, KeyframeIntervalMillis: 10_000})
	f.last = protocol.Cursor{FrameID: protocol.FrameID{Epoch: epoch}, Timestamp: protocol.ToMicroseconds(timestamp)}
}

// appendFrames appends one frame for each of the characters K, 0 and 1 in kinds,
// captured age ago.
func (f *fixture) appendFrames(kinds string, age time.Duration) {
	for _, symbol := range kinds {
		frame := protocol.Frame{Payload: f.payload[:80_000], FrameHeader: protocol.FrameHeader{
			FrameID:   protocol.FrameID{Epoch: f.last.Epoch, Sequence: f.last.GetNewest().Sequence + 1},
			Timestamp: f.last.Timestamp.Duration() + frameInterval.Truncate(time.Microsecond), CaptureTime: f.now - age,
		}}
		if symbol != 'K' {
			frame.Kind, frame.Reference, frame.Payload = protocol.T0+protocol.FrameKind(symbol-'0'), f.last.BaseSequence, f.payload[:9000]
		}
		f.ring.Append(f.now, &frame)
		f.last.Advance(&frame.FrameHeader)
	}
}

func (f *fixture) acknowledgeAll() {
	if err := f.HandleAck(f.now, protocol.Ack{ByteCount: f.link.SentBytes, ReceiveTime: f.now}); err != nil {
		panic(err)
	}
}

// requireDelivery runs a fast link for 10 ms, and compares the configurations and
// whole frames that it carries with expected.
func (f *fixture) requireDelivery(t testing.TB, expected ...string) {
	t.Helper()
	var actual []string
	for range 10 {
		for send, ok := f.Next(f.now, f.ring.Snapshot()); ok; send, ok = f.Next(f.now, f.ring.Snapshot()) {
			if send.Config != nil {
				actual = append(actual, fmt.Sprintf("config %d", send.Config.Epoch))
			}
			if send.Complete {
				actual = append(actual, fmt.Sprintf("%d.%d", send.Frame.Epoch, send.Frame.Sequence))
			}
		}
		f.now += millisecond
		f.acknowledgeAll()
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("delivered %q; expected %q", actual, expected)
	}
}

func TestEachEpochIsPrecededByItsConfig(t *testing.T) {
	f := newFixture(Options{})
	f.appendFrames("K10", 0)
	f.requireDelivery(t, "config 1", "1.1", "1.2", "1.3")
	f.startEpoch(2, time.Second)
	f.appendFrames("K1", 0)
	f.requireDelivery(t, "config 2", "2.1", "2.2")
}

func TestViewerAheadOfANewEpochWaitsForALaterKeyframe(t *testing.T) {
	cursor := protocol.Cursor{FrameID: protocol.FrameID{Epoch: 1, Sequence: 9}, BaseSequence: 9, Timestamp: 50_000}
	viewer, relay := newFixture(Options{Cursor: cursor}), newFixture(Options{Cursor: cursor, Relay: true})
	for _, f := range []*fixture{viewer, relay} {
		f.startEpoch(2, 0)
		f.appendFrames("K1K", 0)
	}
	viewer.requireDelivery(t, "config 2", "2.3")
	relay.requireDelivery(t, "config 2", "2.1", "2.2", "2.3")
}

func TestResumeOnARingThatIsBehindTheCursor(t *testing.T) {
	f := newFixture(Options{Cursor: protocol.Cursor{FrameID: protocol.FrameID{Epoch: 1, Sequence: 4}, BaseSequence: 3}})
	f.requireDelivery(t)
	f.appendFrames("K10", time.Second)
	f.requireDelivery(t)
	if f.NeedsKeyframe(f.now, f.ring.Snapshot()) {
		t.Error("NeedsKeyframe = true while the ring is behind the cursor")
	}
	f.appendFrames("101K", time.Second)
	f.requireDelivery(t, "config 1", "1.5", "1.6", "1.7")
}

func TestJoinerRequestsAKeyframeOnlyAfterTheBackfill(t *testing.T) {
	f := newFixture(Options{})
	f.last.Sequence, f.last.BaseSequence = 100, 100
	for _, age := range []time.Duration{1900 * millisecond, time.Second, 0} {
		f.appendFrames("10", age)
		f.requireDelivery(t)
		if actual := f.NeedsKeyframe(f.now, f.ring.Snapshot()); actual != (age == 0) {
			t.Errorf("NeedsKeyframe = %v when the newest frame is %v old", actual, age)
		}
	}
}

func TestResumeFromAnEarlierCursorNeitherRepeatsNorAssumesFrames(t *testing.T) {
	f := newFixture(Options{})
	f.appendFrames("K10", 0)
	f.requireDelivery(t, "config 1", "1.1", "1.2", "1.3")
	f.Resume(f.now, protocol.Cursor{FrameID: protocol.FrameID{Epoch: 1, Sequence: 2}, BaseSequence: 1})
	f.appendFrames("10K1", 0)
	f.requireDelivery(t, "1.6", "1.7")
}

func TestFramesEvictedWhileTheDriverIsBlockedAreCounted(t *testing.T) {
	var drops DropCounts
	f := newFixture(Options{Drops: &drops})
	f.appendFrames("K", 0)
	f.requireDelivery(t, "config 1", "1.1")
	f.appendFrames("101", 0)
	f.now += 3 * time.Second
	f.appendFrames("0K", 0)
	f.requireDelivery(t, "1.6")
	if expected := (DropCounts{DropEvicted: 3, DropMissingReference: 1}); drops != expected {
		t.Errorf("drops = %v; expected %v", drops, expected)
	}
}

func TestFalseByteCountsAreRefused(t *testing.T) {
	f := newFixture(Options{})
	f.appendFrames("K", 0)
	f.requireDelivery(t, "config 1", "1.1")
	for _, byteCount := range []uint64{f.link.SentBytes + 1, f.link.SentBytes - 1, 1 << 63} {
		testenv.RequireCode(t, f.HandleAck(f.now, protocol.Ack{ByteCount: byteCount}), protocol.CodeBadAck)
	}
}

func TestFalseAckTimesBreakNeitherDecodabilityNorTheDriver(t *testing.T) {
	const maxWireTime = int64(1<<51) * int64(time.Microsecond)
	times := rapid.OneOf(rapid.Int64Range(-maxWireTime, maxWireTime), rapid.Int64Range(0, int64(5*time.Second)))
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(Options{HandshakeRoundTrip: time.Duration(times.Draw(t, "handshakeRoundTrip"))})
		f.SetPreviousRate(rapid.Int().Draw(t, "linkKbps"))
		var cursor protocol.Cursor
		for range 60 {
			f.appendFrames(rapid.SampledFrom([]string{"K", "10", "10", "1010", ""}).Draw(t, "frames"), 0)
			for send, ok := f.Next(f.now, f.ring.Snapshot()); ok; send, ok = f.Next(f.now, f.ring.Snapshot()) {
				if header := &send.Frame.FrameHeader; send.Complete && (!cursor.Precedes(header) || !cursor.CanDecode(header) || f.now > send.Frame.Deadline()) {
					t.Fatalf("sent %+v at %v to cursor %+v", *header, f.now, cursor)
				} else if send.Complete {
					cursor.Advance(header)
				}
			}
			if status := f.PollStatus(f.now, f.ring.Snapshot()); f.WakeTime() <= f.now || status.RateKbps < 0 {
				t.Fatalf("WakeTime = %v at %v, status %+v", f.WakeTime(), f.now, status)
			}
			f.now += time.Duration(rapid.IntRange(0, 300).Draw(t, "delay")) * millisecond
			if err := f.HandleAck(f.now, protocol.Ack{
				ByteCount:   rapid.Uint64Range(f.link.AckedBytes, f.link.SentBytes).Draw(t, "byteCount"),
				ReceiveTime: time.Duration(times.Draw(t, "receiveTime")), Delay: time.Duration(times.Draw(t, "ackDelay")),
			}); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestClockDriftIsNotTakenForAQueue(t *testing.T) {
	for _, driftDivisor := range []time.Duration{-10_000, 10_000} {
		f := newFixture(Options{})
		f.appendFrames("K", 0)
		f.requireDelivery(t, "config 1", "1.1")
		for f.now < 2*time.Hour {
			f.appendFrames("0", 0)
			send, _ := f.Next(f.now, f.ring.Snapshot())
			f.now += millisecond
			testenv.RequireNoError(t, f.HandleAck(f.now, protocol.Ack{ByteCount: f.link.SentBytes, ReceiveTime: f.now + f.now/driftDivisor}))
			if f.now += time.Second; !send.Complete || f.link.Rate < 1e6 {
				t.Fatalf("drift 1/%d at %v: complete = %v, rate %.0f bytes/s", driftDivisor, f.now, send.Complete, f.link.Rate)
			}
		}
	}
}

// newFrameLoop returns a function that serves one frame to one of viewerCount fast
// viewers, with its share of acknowledgements and status polls. After the last
// frame of stream it starts again.
func newFrameLoop(t testing.TB, stream *recordedStream, viewerCount int) (serveFrame func()) {
	subscribers, callCount := make([]Subscriber, viewerCount), 0
	return func() {
		const framesPerAck = 8
		frameIndex, s := callCount/viewerCount%len(stream.frames), &subscribers[callCount%viewerCount]
		now, snapshot := stream.appendTimes[frameIndex], stream.snapshots[frameIndex+1]
		if callCount++; frameIndex == 0 {
			s.Init(now, Options{})
		} else if frameIndex < framesPerAck || frameIndex%framesPerAck == 0 {
			ack := protocol.Ack{ByteCount: s.link.SentBytes, ReceiveTime: now - frameInterval + 10*millisecond, Delay: 20 * millisecond}
			if s.HandleAck(now, ack) != nil || s.PollStatus(now, snapshot).Struggling {
				t.Fatal("the acknowledgement was refused, or the viewer is struggling")
			}
		}
		for ok := true; ok; {
			_, ok = s.Next(now, snapshot)
		}
		if s.NeedsKeyframe(now, snapshot) || frameIndex > framesPerAck && s.cursor.FrameID != snapshot.Newest {
			t.Fatalf("frame %d was not sent at once", frameIndex)
		}
	}
}

func TestServingFramesDoesNotAllocate(t *testing.T) {
	serveFrame := newFrameLoop(t, recordStream(streamOptions{duration: 5 * time.Second}), 1)
	count := testing.AllocsPerRun(10, func() {
		for range 150 {
			serveFrame()
		}
	})
	if count != 0 {
		t.Errorf("150 frames made %v allocations; expected 0", count)
	}
}

func BenchmarkViewerFrame(b *testing.B) {
	serveFrame := newFrameLoop(b, recordStream(streamOptions{duration: time.Minute}), 3000)
	for b.Loop() {
		serveFrame()
	}
	b.ReportMetric(float64(unsafe.Sizeof(Subscriber{})), "bytes/subscriber")
}

func TestOneFastBurstDoesNotReleaseTheWholeBacklog(t *testing.T) {
	f := newFixture(Options{Cursor: protocol.Cursor{FrameID: protocol.FrameID{Epoch: 1, Sequence: 1}, BaseSequence: 1}})
	f.appendFrames("K"+strings.Repeat("10", 29), time.Second)
	for range 3 {
		for ok := true; ok; {
			_, ok = f.Next(f.now, f.ring.Snapshot())
		}
		f.now += millisecond
		testenv.RequireNoError(t, f.HandleAck(f.now, protocol.Ack{ByteCount: f.link.AckedBytes + 9038, ReceiveTime: f.now}))
	}
	if sentCount := f.cursor.Sequence - 1; sentCount < 6 || sentCount > 12 {
		t.Errorf("sent %d of 58 frames after 2 were acknowledged; expected 6 to 12", sentCount)
	}
}
