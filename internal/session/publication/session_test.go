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

var testGrant = protocol.Grant{Epoch: 1, Origins: []protocol.Endpoint{{Node: "a"}, {Node: "b"}}}

type fixture struct {
	transporttest.Network
	session          *Session
	active, standby  *transporttest.Connection
	events           []string
	finishErrors     []error
	activatedNodes   []string
	connectionErrors []string
	frameKind        protocol.FrameKind
	lookupCount      int
}

func (f *fixture) HandleActivate(origin protocol.Endpoint) {
	f.activatedNodes = append(f.activatedNodes, origin.Node)
}

func (*fixture) HandleKeyframeRequest()   {}
func (*fixture) HandleBitrate(int)        {}
func (*fixture) HandleSaveError(string)   {}
func (*fixture) RequestToken()            {}
func (f *fixture) HandleFinish(err error) { f.finishErrors = append(f.finishErrors, err) }

func (f *fixture) RequestOrigins() { f.lookupCount++ }

func (f *fixture) HandleConnectionError(reason string) {
	f.connectionErrors = append(f.connectionErrors, reason)
}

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
	f.session = New(Config{Grant: testGrant}, f, f)
	f.Machine = f.session
	f.session.Tick(0)
	f.standby = f.FindOpen("b").Accept(protocol.StateHealthy)
	f.active = f.FindOpen("a").Accept(protocol.StateHealthy)
	f.writeFrames(50)
	return f
}

func (f *fixture) writeFrames(count int) {
	for range count {
		frame := protocol.Frame{FrameHeader: protocol.FrameHeader{Kind: f.frameKind, Timestamp: f.Now, CaptureTime: f.Now}, Payload: []byte{1}}
		if _, err := f.session.WriteFrame(f.Now, frame); err != nil {
			f.T.Fatal(err)
		}
		f.answerPings(frameInterval)
	}
}

// answerPings is Advance with origins that answer each Ping unless they are silent.
func (f *fixture) answerPings(duration time.Duration) {
	for range duration / time.Millisecond {
		f.Advance(time.Millisecond)
		for _, c := range f.Connections {
			if !c.Silent && !c.Closed {
				if ping, ok := c.Received[len(c.Received)-1].(*protocol.Ping); ok && ping.ClientTime >= f.Now-time.Millisecond {
					c.Send(&protocol.Pong{ClientTime: ping.ClientTime, ServerTime: f.Now})
				}
			}
		}
	}
}

func listChunks(c *transporttest.Connection) []*protocol.Chunk {
	return transporttest.ListReceived[*protocol.Chunk](c)
}

func TestReasonsToMove(t *testing.T) {
	newRootsIdleStatus := func(sequence uint32) *protocol.OriginStatus {
		return &protocol.OriginStatus{HasRoots: true, RootsIdle: true, RootsNewest: protocol.FrameID{Epoch: 1, Sequence: sequence}}
	}
	for name, testCase := range map[string]struct {
		inject       func(*fixture)
		expectedMove bool
	}{
		"no fault":                    {func(*fixture) {}, false},
		"reset":                       {func(f *fixture) { f.active.Reset() }, true},
		"silence":                     {func(f *fixture) { f.active.Silent = true }, true},
		"silence on both connections": {func(f *fixture) { f.active.Silent, f.standby.Silent = true, true }, false},
		"drain":                       {func(f *fixture) { f.active.State = protocol.StateDraining }, true},
		"isolation":                   {func(f *fixture) { f.active.State = protocol.StateStarved }, true},
		"archive down": {func(f *fixture) {
			f.standby.State = protocol.StateStarved
			f.Advance(frameInterval)
			f.active.State = protocol.StateStarved
		}, false},
		"roots lack frames": {func(f *fixture) { f.standby.Send(newRootsIdleStatus(49)) }, true},
		"roots have all":    {func(f *fixture) { f.standby.Send(newRootsIdleStatus(50)) }, false},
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
		f.answerPings(600 * time.Millisecond)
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
	f.writeFrames(protocol.MaxResendFrameCount)
	f.active.Reset()
	if count := len(listChunks(f.standby)); count != protocol.MaxResendFrameCount {
		t.Errorf("resent %d frames; expected %d", count, protocol.MaxResendFrameCount)
	}
}

func TestGapIsReportedAndNeverCovered(t *testing.T) {
	f := startPublishing(t)
	for _, bounds := range [][2]uint32{{1, 10}, {21, 30}, {1, 45}, {46, 51}} {
		f.active.Send(&protocol.Saved{Epoch: 1, First: bounds[0], Last: bounds[1]})
	}
	f.session.End(f.Now)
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

func TestEachOriginIsTriedOnceForRootsThatStayBehind(t *testing.T) {
	f := startPublishing(t)
	for _, origin := range f.Connections {
		origin.Send(&protocol.OriginStatus{HasRoots: true, RootsIdle: true})
	}
	if f.writeFrames(600); !slices.Equal(f.activatedNodes, []string{"a", "b"}) {
		t.Errorf("activated %v in a minute", f.activatedNodes)
	}
}

func TestEachOfFrequentFaultsCausesAMoveWithinHalfASecond(t *testing.T) {
	f := startPublishing(t)
	origins := []*transporttest.Connection{f.active, f.standby}
	for faultIndex := range 10 {
		origins[0].Silent = true
		if f.writeFrames(5); len(f.activatedNodes) != faultIndex+2 {
			t.Fatalf("activated %v by fault %d", f.activatedNodes, faultIndex)
		}
		origins[0].Silent = false
		f.writeFrames(5)
		slices.Reverse(origins)
	}
}

func TestRunningMatchBacksOffFromAFullOrigin(t *testing.T) {
	f := startPublishing(t)
	f.standby.Send(&protocol.Error{Code: protocol.CodeOverloaded})
	if f.Advance(initialBackoff*overloadBackoffFactor/2 - time.Millisecond); len(f.Connections) != 2 {
		t.Fatalf("dialed %d connections; expected 2", len(f.Connections))
	}
	f.Advance(time.Second)
	for origin, expected := range map[*transporttest.Connection]bool{f.standby: true, f.FindOpen("b").Accept(protocol.StateHealthy): false} {
		if publish := transporttest.ListReceived[*protocol.Publish](origin)[0]; publish.Starting != expected {
			t.Errorf("starting = %v; expected %v", publish.Starting, expected)
		}
	}
}

func TestAddressesAreLookedUpWhileAnOriginCannotBeDialed(t *testing.T) {
	f := startPublishing(t)
	for range 14 {
		f.FindOpen("b").Reset()
		f.Advance(maxBackoff)
	}
	if f.lookupCount != 2 {
		t.Errorf("%d lookups in 7 s; expected 2", f.lookupCount)
	}
}

func TestOriginThatRefusesTheTokenIsNotUnreachable(t *testing.T) {
	f := startPublishing(t)
	for range 3 {
		f.FindOpen("b").Send(&protocol.Error{Code: protocol.CodeUnauthorized})
		f.Advance(maxBackoff)
	}
	if nodes := f.session.ListUnreachableOrigins(f.Now); len(nodes) > 0 {
		t.Errorf("the unreachable origins are %q; expected none", nodes)
	}
}

func TestBackfillDoesNotQueueAheadOfTheRequestedKeyframe(t *testing.T) {
	f := startPublishing(t)
	f.active.SendReceipt(protocol.Receipt{})
	f.frameKind = protocol.T0
	f.writeFrames(19)
	f.active.SendReceipt(protocol.Receipt{})
	f.writeFrames(19)
	f.active.SendReceipt(protocol.Receipt{MissingFirst: 65, MissingLast: 99})
	if count := len(transporttest.ListReceived[*protocol.Backfill](f.active)); count != 1 {
		t.Errorf("%d chunks were backfilled when the late frames had arrived; expected 1", count)
	}
}

func TestMissingRangeOfAnEarlierActivationIsIgnored(t *testing.T) {
	f := startPublishing(t)
	staleReceipt := protocol.Receipt{ActivationCount: 1, MissingFirst: 2, MissingLast: 99}
	f.active.Silent = true
	f.writeFrames(5)
	f.standby.Send(&protocol.Saved{Epoch: 1, First: 1, Last: 55})
	f.writeFrames(1)
	f.active.Send(&staleReceipt)
	f.standby.Reset()
	f.active.Send(&staleReceipt)
	if discards := transporttest.ListReceived[*protocol.Discard](f.active); len(discards) > 0 || len(f.activatedNodes) != 3 {
		t.Errorf("sent %d Discard messages after activating %v; expected none after the return", len(discards), f.activatedNodes)
	}
}

// The keyframe after a Discard may leave the full buffer before the next receipt.
func TestBackfillFollowsADiscardWithoutAnotherReceipt(t *testing.T) {
	f := startPublishing(t)
	f.active.SendReceipt(protocol.Receipt{})
	f.session.buffer.trim(f.Now, 50)
	oldest := f.session.buffer.frames[0].Sequence
	f.active.SendReceipt(protocol.Receipt{MissingFirst: 1, MissingLast: 45})
	discards := transporttest.ListReceived[*protocol.Discard](f.active)
	backfills := transporttest.ListReceived[*protocol.Backfill](f.active)
	if len(discards) != 1 || discards[0].Through != oldest-1 || len(backfills) == 0 || backfills[0].Sequence != oldest {
		t.Errorf("sent %d Discard and %d Backfill messages; expected a Discard through %d, and then frame %d", len(discards), len(backfills), oldest-1, oldest)
	}
}
