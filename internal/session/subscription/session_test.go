package subscription

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

type fixture struct {
	transporttest.Network
	session            *Session
	first              *transporttest.Connection
	ticketRequestCount int
	finishErrors       []error
}

func (*fixture) HandleConnect(time.Duration, protocol.Endpoint)   {}
func (*fixture) HandleChunk(time.Duration, *protocol.Chunk) error { return nil }
func (*fixture) HandleControl(time.Duration, protocol.Message)    {}
func (f *fixture) RequestTicket()                                 { f.ticketRequestCount++ }
func (f *fixture) HandleFinish(err error)                         { f.finishErrors = append(f.finishErrors, err) }

// startWatching returns a session that has received keyframe 1 from relay a, and is dialing its standby at b.
func startWatching(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{Network: transporttest.Network{T: t}}
	f.session = New(Config{Timing: ViewerTiming}, f, f)
	f.Machine = f.session
	f.session.SetTicket(0, protocol.Ticket{Relays: []protocol.Endpoint{{Node: "a"}, {Node: "b"}, {Node: "c"}}})
	f.first = f.FindOpen("a").Accept(protocol.StateHealthy)
	f.first.Send(newChunk(1, 1))
	return f
}

// newChunk returns the first byte of a keyframe.
func newChunk(sequence, frameSize uint32) *protocol.Chunk {
	header := protocol.FrameHeader{FrameID: protocol.FrameID{Epoch: 1, Sequence: sequence}, Timestamp: time.Duration(sequence) * time.Second}
	return &protocol.Chunk{FrameHeader: header, FrameSize: frameSize, Data: []byte{0}}
}

func TestResetResumesAfterTheLastCompleteFrame(t *testing.T) {
	f := startWatching(t)
	f.first.Send(newChunk(2, 2))
	f.first.Reset()
	f.Advance(20 * time.Millisecond)
	subscribe := transporttest.ListReceived[*protocol.Subscribe](f.FindOpen("b").Open())[0]
	if subscribe.Paused || subscribe.Cursor.Sequence != 1 || subscribe.Cursor.BaseSequence != 1 {
		t.Errorf("subscribed with %+v; expected an unpaused cursor at frame 1", subscribe)
	}
}

func TestRedirectKeepsTheOldConnectionUntilTheNewOneIsHealthy(t *testing.T) {
	f := startWatching(t)
	f.first.State = protocol.StateStarved
	f.Advance(100 * time.Millisecond)
	starved := f.FindOpen("b").Accept(protocol.StateStarved)
	f.Advance(20 * time.Millisecond)
	next := f.FindOpen("c").Accept(protocol.StateConnecting)
	f.first.Send(newChunk(2, 1))
	if f.first.Closed || !starved.Closed || !transporttest.ListReceived[*protocol.Subscribe](next)[0].Paused {
		t.Fatal("expected relay a open, b closed and c paused")
	}
	next.Send(&protocol.Heartbeat{State: protocol.StateHealthy})
	if resumes := transporttest.ListReceived[*protocol.Resume](next); !f.first.Closed || len(resumes) != 1 || resumes[0].Cursor.Sequence != 2 {
		t.Errorf("old connection closed: %v, resumes: %+v; expected one after frame 2", f.first.Closed, resumes)
	}
}

func TestRecoveredConnectionIsKept(t *testing.T) {
	f := startWatching(t)
	f.first.Silent = true
	f.Advance(350 * time.Millisecond)
	attempt := f.FindOpen("b")
	f.first.Silent = false
	f.Advance(100 * time.Millisecond)
	if attempt.Closed {
		t.Fatal("the handshake was aborted")
	}
	if !transporttest.ListReceived[*protocol.Subscribe](attempt.Accept(protocol.StateHealthy))[0].Standby || f.first.Closed {
		t.Error("expected the new connection to be a standby, and the first connection open")
	}
}

func TestSilentEncoderAndOwnPauseCauseNoReconnection(t *testing.T) {
	f := startWatching(t)
	standby, now := f.FindOpen("b").Open(), protocol.ToMicroseconds(f.Now)
	standby.Send(&protocol.Accept{ClientTime: now, ServerTime: now, Standby: true})
	answeredCount := 0
	answerPings := func(duration time.Duration) {
		for end := f.Now + duration; f.Now < end; f.Advance(10 * time.Millisecond) {
			for _, ping := range transporttest.ListReceived[*protocol.Ping](standby)[answeredCount:] {
				standby.Send(&protocol.Pong{ClientTime: ping.ClientTime, ServerTime: f.Now})
				answeredCount++
			}
		}
	}
	answerPings(time.Minute)
	f.Now += 5 * time.Second
	answerPings(time.Second)
	if resumes := transporttest.ListReceived[*protocol.Resume](standby); len(f.Connections) != 2 || len(resumes) > 0 || f.first.Closed {
		t.Errorf("%d connections and %d resumes; expected the first connection and an unused standby", len(f.Connections), len(resumes))
	}
}

func TestRefusedAttemptsBackOff(t *testing.T) {
	f := startWatching(t)
	for range 6000 {
		for _, c := range f.Connections {
			if !c.Closed {
				c.Reset()
			}
		}
		f.Advance(10 * time.Millisecond)
	}
	if count := len(f.Connections); count < 26 || count > 40 || f.ticketRequestCount == 0 {
		t.Errorf("%d attempts and %d ticket requests in a minute", count, f.ticketRequestCount)
	}
}

func TestAcknowledgementsFollowTheInterval(t *testing.T) {
	f := startWatching(t)
	f.Advance(30 * time.Millisecond)
	f.first.Send(newChunk(2, 1))
	f.Advance(time.Second)
	acks := transporttest.ListReceived[*protocol.Ack](f.first)
	expected := protocol.Ack{ByteCount: 78, ReceiveTime: 30 * time.Millisecond, Delay: 70 * time.Millisecond}
	if len(acks) != 2 || *acks[1] != expected {
		t.Errorf("acknowledgements %+v; expected the second to be %+v", acks, expected)
	}
}

func TestOnlyFinalErrorsFinishTheSession(t *testing.T) {
	for code, expectedCount := range map[protocol.ErrorCode]int{
		protocol.CodeOverloaded: 0, protocol.CodeUnauthorized: 0, protocol.CodeForbidden: 1,
	} {
		f := startWatching(t)
		if f.first.Send(&protocol.Error{Code: code}); len(f.finishErrors) != expectedCount || !f.first.Closed {
			t.Errorf("%s: finished with %v, closed %v", code, f.finishErrors, f.first.Closed)
		}
	}
}
