package publication

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

const frameInterval = 100 * time.Millisecond

type fixture struct {
	transporttest.Network
	session         *Session
	active, standby *transporttest.Connection
	events          []string
	finishErrors    []error
	activatedNodes  []string
}

func (f *fixture) HandleActivate(origin protocol.Endpoint) {
	f.activatedNodes = append(f.activatedNodes, origin.Node)
}

func (*fixture) HandleKeyframeRequest()   {}
func (*fixture) HandleBitrate(int)        {}
func (*fixture) HandleSaveError(string)   {}
func (*fixture) RequestToken()            {}
func (f *fixture) HandleFinish(err error) { f.finishErrors = append(f.finishErrors, err) }

func (f *fixture) HandleSaved(saved protocol.Saved) {
	f.events = append(f.events, fmt.Sprintf("saved %d-%d", saved.First, saved.Last))
}

func (f *fixture) HandleGap(first, last uint32) {
	f.events = append(f.events, fmt.Sprintf("gap %d-%d", first, last))
}

// startPublishing returns a session that has sent 50 frames, 5 s, to its first origin.
func startPublishing(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{Network: transporttest.Network{T: t}}
	f.session = New(Config{Grant: protocol.Grant{Epoch: 1, Origins: []protocol.Endpoint{{Node: "a"}, {Node: "b"}}}}, f, f)
	f.Machine = f.session
	f.session.Tick(0)
	f.standby = f.FindOpen("b").Accept(protocol.StateHealthy)
	f.active = f.FindOpen("a").Accept(protocol.StateHealthy)
	f.writeFrames(50)
	return f
}

func (f *fixture) writeFrames(count int) {
	for range count {
		frame := protocol.Frame{FrameHeader: protocol.FrameHeader{Timestamp: f.Now, CaptureTime: f.Now}, Payload: []byte{1}}
		if _, err := f.session.WriteFrame(f.Now, frame); err != nil {
			f.T.Fatal(err)
		}
		f.Advance(frameInterval)
	}
}

func listChunks(c *transporttest.Connection) []*protocol.Chunk {
	return transporttest.ListReceived[*protocol.Chunk](c)
}

func TestReasonsToMove(t *testing.T) {
	newStarvedStatus := func(sequence uint32) *protocol.OriginStatus {
		return &protocol.OriginStatus{HasRoots: true, RootsStarved: true, RootsNewest: protocol.FrameID{Epoch: 1, Sequence: sequence}}
	}
	for name, testCase := range map[string]struct {
		inject       func(*fixture)
		expectedMove bool
	}{
		"no fault":  {func(*fixture) {}, false},
		"reset":     {func(f *fixture) { f.active.Reset() }, true},
		"silence":   {func(f *fixture) { f.active.Silent = true }, true},
		"drain":     {func(f *fixture) { f.active.State = protocol.StateDraining }, true},
		"isolation": {func(f *fixture) { f.active.State = protocol.StateStarved }, true},
		"archive down": {func(f *fixture) {
			f.standby.State = protocol.StateStarved
			f.Advance(frameInterval)
			f.active.State = protocol.StateStarved
		}, false},
		"roots lack frames": {func(f *fixture) { f.standby.Send(newStarvedStatus(49)) }, true},
		"roots have all":    {func(f *fixture) { f.standby.Send(newStarvedStatus(50)) }, false},
		"archive returns": {func(f *fixture) {
			f.standby.State = protocol.StateStarved
			f.Advance(frameInterval)
			f.active.State, f.standby.State = protocol.StateStarved, protocol.StateHealthy
		}, false},
		"own pause, then a frame": {func(f *fixture) {
			f.Now += time.Second
			f.active.Silent = true
			f.writeFrames(1)
			f.active.Silent = false
		}, false},
		"own pause": {func(f *fixture) { f.Now += 10 * time.Second }, false},
	} {
		f := startPublishing(t)
		testCase.inject(f)
		f.Advance(600 * time.Millisecond)
		if moved := len(listChunks(f.standby)) > 0; moved != testCase.expectedMove {
			t.Errorf("%s: moved = %v", name, moved)
		}
	}
}

func TestMoveResendsUnsavedFramesAndTheLastTwoSeconds(t *testing.T) {
	for savedThrough, expectedFirst := range map[uint32]uint32{10: 11, 50: 31} {
		f := startPublishing(t)
		f.active.Send(&protocol.Saved{Epoch: 1, First: 1, Last: savedThrough})
		f.writeFrames(1)
		f.active.Reset()
		chunks, activate := listChunks(f.standby), transporttest.ListReceived[*protocol.Activate](f.standby)[0]
		if chunks[0].Sequence != expectedFirst || len(chunks) != int(52-expectedFirst) || activate.SavedThrough != savedThrough {
			t.Errorf("saved through %d: resent %d frames from %d after %+v", savedThrough, len(chunks), chunks[0].Sequence, activate)
		}
	}
}

func TestResendBufferIsBounded(t *testing.T) {
	f := startPublishing(t)
	f.writeFrames(1000)
	f.active.Reset()
	if count := len(listChunks(f.standby)); count != int(MaxBufferedDuration/frameInterval)+1 {
		t.Errorf("resent %d frames; expected those of the last %v", count, MaxBufferedDuration)
	}
}

func TestGapIsReportedAndNeverCovered(t *testing.T) {
	f := startPublishing(t)
	for _, bounds := range [][2]uint32{{1, 10}, {21, 30}, {1, 45}, {46, 51}} {
		f.active.Send(&protocol.Saved{Epoch: 1, First: bounds[0], Last: bounds[1]})
	}
	f.session.End()
	f.active.Send(transporttest.ListReceived[*protocol.End](f.active)[0])
	if expected := []string{"saved 1-10", "gap 11-20", "saved 21-30", "saved 31-45", "gap 46-50"}; !slices.Equal(f.events, expected) {
		t.Errorf("events %v; expected %v", f.events, expected)
	}
	if unsaved, ok := errors.AsType[*UnsavedError](f.finishErrors[0]); !ok || unsaved.UnsavedCount != 15 {
		t.Errorf("finished with %v; expected 15 unsaved frames", f.finishErrors)
	}
}

func TestReplacedEncoderStops(t *testing.T) {
	f := startPublishing(t)
	f.standby.Send(&protocol.Error{Code: protocol.CodeEncoderReplaced})
	if f.Advance(time.Second); len(f.finishErrors) != 1 || !f.active.Closed || len(f.Connections) != 2 {
		t.Errorf("finished with %v and %d connections", f.finishErrors, len(f.Connections))
	}
}

func TestInvalidFrameChangesNothing(t *testing.T) {
	f := startPublishing(t)
	for name, frame := range map[string]protocol.Frame{
		"empty":         {FrameHeader: protocol.FrameHeader{Timestamp: time.Hour}},
		"oversized":     {FrameHeader: protocol.FrameHeader{Timestamp: time.Hour}, Payload: make([]byte, protocol.MaxFrameSize+1)},
		"old timestamp": {Payload: []byte{1}},
	} {
		if _, err := f.session.WriteFrame(f.Now, frame); err == nil || protocol.AsError(err).Code != protocol.CodeBadFrame {
			t.Errorf("%s: error %v; expected bad_frame", name, err)
		}
	}
	f.writeFrames(1)
	if chunks := listChunks(f.active); len(chunks) != 51 || chunks[50].Sequence != 51 {
		t.Errorf("%d chunks were sent; expected 51", len(chunks))
	}
}

func TestMovesBetweenTwoFailingOriginsBackOff(t *testing.T) {
	f := startPublishing(t)
	for _, origin := range f.Connections {
		origin.Send(&protocol.OriginStatus{HasRoots: true, RootsStarved: true})
	}
	f.writeFrames(600)
	if count := len(transporttest.ListReceived[*protocol.Activate](f.standby)); count < 4 || count > 9 {
		t.Errorf("the second origin was activated %d times in a minute", count)
	}
}
