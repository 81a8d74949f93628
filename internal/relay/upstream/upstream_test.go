package upstream

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

type fixture struct {
	transporttest.Network
	upstream *Upstream
	states   []protocol.SourceState
	// newest is the frame that every source names in its pongs.
	newest        protocol.FrameID
	isInterrupted bool
}

func (*fixture) SetConfig(protocol.StreamConfig)       {}
func (*fixture) Append(*protocol.Frame) bool           { return true }
func (f *fixture) ClearInterruption()                  { f.isInterrupted = false }
func (f *fixture) End(end protocol.End)                { f.isInterrupted = end.Interrupted }
func (*fixture) Audience() protocol.Audience           { return protocol.Audience{} }
func (f *fixture) SetState(state protocol.SourceState) { f.states = append(f.states, state) }

func newFixture(t *testing.T, parents ...protocol.Endpoint) *fixture {
	t.Helper()
	f := &fixture{Network: transporttest.Network{T: t, Now: time.Second}}
	f.upstream = New(f.Now, "relay", 1, f, f)
	f.Machine = f.upstream
	f.upstream.SetSources(f.Now, Sources{Parents: parents, Origins: []protocol.Endpoint{{Node: "active"}, {Node: "standby"}}})
	return f
}

// answerPings advances time while every source that is not silent answers pings.
func (f *fixture) answerPings(duration time.Duration) {
	for end := f.Now + duration; f.Now < end; f.Advance(time.Millisecond) {
		for _, c := range f.Connections {
			pings := transporttest.ListReceived[*protocol.Ping](c)
			if c.Received = nil; len(pings) > 0 && !c.Silent {
				c.Send(&protocol.Pong{ClientTime: pings[0].ClientTime, ServerTime: f.Now, Newest: f.newest})
			}
		}
	}
}

func (f *fixture) expectStates(expected ...protocol.SourceState) {
	f.T.Helper()
	if !slices.Equal(f.states, expected) {
		f.T.Errorf("states %v; expected %v", f.states, expected)
	}
}

func TestSilentParentIsReplacedBeforeSubscribersAreRedirected(t *testing.T) {
	f := newFixture(t, protocol.Endpoint{Node: "a"}, protocol.Endpoint{Node: "b"})
	first := f.FindOpen("a").Accept(protocol.StateHealthy)
	f.answerPings(time.Second)
	first.Silent = true
	f.answerPings(260 * time.Millisecond)
	f.FindOpen("b").Accept(protocol.StateHealthy)
	f.answerPings(2 * time.Second)
	f.expectStates(protocol.StateHealthy)
	if !first.Closed || len(f.Connections) != 2 {
		t.Errorf("first parent closed: %v, %d connections", first.Closed, len(f.Connections))
	}
}

func TestRelayWithoutParentsFallsBackToTheOrigins(t *testing.T) {
	f := newFixture(t, protocol.Endpoint{Node: "a"})
	parent := f.FindOpen("a").Accept(protocol.StateHealthy)
	f.answerPings(time.Second)
	parent.State = protocol.StateStarved
	f.answerPings(300 * time.Millisecond)
	origin := f.FindOpen("active").Accept(protocol.StateHealthy)
	f.answerPings(time.Second)
	parent.State = protocol.StateHealthy
	f.answerPings(3 * time.Second)
	f.expectStates(protocol.StateHealthy)
	if !origin.Closed {
		t.Error("the origin is still subscribed after the parent recovered")
	}
}

func TestRootIsStarvedIfTheStandbyKnowsFramesThatItLacks(t *testing.T) {
	f := newFixture(t)
	active := f.FindOpen("active").Accept(protocol.StateHealthy)
	f.FindOpen("standby").Accept(protocol.StateHealthy)
	active.Silent = true
	f.answerPings(time.Second)
	f.expectStates(protocol.StateHealthy)
	f.newest = protocol.FrameID{Epoch: 1, Sequence: 1}
	f.answerPings(starvedLag)
	f.expectStates(protocol.StateHealthy, protocol.StateStarved)
}

func TestNewRootIsNotStarvedWhileItConnectsToADistantOrigin(t *testing.T) {
	f := newFixture(t)
	f.Advance(4 * 150 * time.Millisecond)
	f.FindOpen("active").Accept(protocol.StateHealthy)
	f.answerPings(time.Second)
	f.expectStates(protocol.StateHealthy)

	unreachable := newFixture(t)
	unreachable.Advance(time.Second)
	unreachable.expectStates(protocol.StateStarved)
}

func TestSilentEncoderStarvesNobody(t *testing.T) {
	f := newFixture(t)
	f.newest = protocol.FrameID{Epoch: 1, Sequence: 1}
	f.FindOpen("active").Accept(protocol.StateConnecting)
	f.FindOpen("standby").Accept(protocol.StateConnecting)
	f.answerPings(10 * time.Second)
	f.expectStates(protocol.StateHealthy)
}

func TestStatusCountsTheViewersOfDescendants(t *testing.T) {
	f := newFixture(t)
	f.upstream.HandleReport(f.Now, &protocol.Report{Audience: []protocol.Audience{{Relay: "child", ViewerCount: 2}, {Relay: "grandchild", ViewerCount: 3}}})
	f.Advance(reportInterval)
	if count := f.upstream.Status().ViewerCount; count != 5 {
		t.Errorf("%d viewers; expected 5", count)
	}
}

// waitForReport returns the next Report on c.
func (f *fixture) waitForReport(c *transporttest.Connection) *protocol.Report {
	f.Advance(reportInterval)
	reports := transporttest.ListReceived[*protocol.Report](c)
	return reports[len(reports)-1]
}

func TestRootBehindItsOwnQueueDoesNotMoveTheEncoder(t *testing.T) {
	f := newFixture(t)
	active, standby := f.FindOpen("active").Accept(protocol.StateHealthy), f.FindOpen("standby").Accept(protocol.StateHealthy)
	header := protocol.FrameHeader{FrameID: protocol.FrameID{Epoch: 1, Sequence: 1}}
	active.Send(&protocol.Chunk{FrameHeader: header, FrameSize: 1, Data: []byte{0}})
	pingTime := f.Now
	f.Advance(reportInterval)
	active.Send(&protocol.Pong{ClientTime: pingTime, ServerTime: f.Now})
	standby.Send(&protocol.Pong{ClientTime: pingTime, ServerTime: f.Now})
	if f.waitForReport(standby).Idle || f.upstream.Status().QueueDelay.Round(10*time.Millisecond) != reportInterval {
		t.Errorf("the root asks for the standby, whose path has the same queue; status %+v", f.upstream.Status())
	}
	standby.Send(&protocol.Pong{ClientTime: f.Now, ServerTime: f.Now})
	if !f.waitForReport(standby).Idle {
		t.Error("a queue on the path to only the active origin was not reported")
	}
}

func TestRelayWithoutT1IsStarved(t *testing.T) {
	f := newFixture(t, protocol.Endpoint{Node: "a"})
	parent := f.FindOpen("a").Accept(protocol.StateHealthy)
	for _, baseLayerOnly := range []bool{false, true, false} {
		f.upstream.SetBaseLayerOnly(f.Now, baseLayerOnly)
		reports := transporttest.ListReceived[*protocol.Report](parent)
		f.answerPings(time.Second)
		if reports[len(reports)-1].BaseLayerOnly != baseLayerOnly || f.upstream.Status().Lag >= starvedLag {
			t.Errorf("baseLayerOnly %v: reports %+v, status %+v", baseLayerOnly, reports, f.upstream.Status())
		}
	}
	f.expectStates(protocol.StateHealthy, protocol.StateStarved, protocol.StateHealthy)
}

func TestStalledRootDoesNotMoveTheEncoder(t *testing.T) {
	f := newFixture(t)
	active, standby := f.FindOpen("active").Accept(protocol.StateHealthy), f.FindOpen("standby").Accept(protocol.StateHealthy)
	active.Send(f.captureFrame())
	f.Now += 240 * time.Millisecond
	standby.Send(&protocol.Pong{ClientTime: f.Now, ServerTime: f.Now}) // the active origin's frames have not been read yet
	if f.waitForReport(standby).Idle {
		t.Error("the root reports its own stall as a lack of frames")
	}
}
