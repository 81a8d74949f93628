package upstream

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

func (f *fixture) sendFrame(c *transporttest.Connection, sequence uint32, age time.Duration) {
	header := protocol.FrameHeader{
		FrameID: protocol.FrameID{Epoch: 1, Sequence: sequence}, Timestamp: time.Duration(sequence) * frameInterval, CaptureTime: f.Now - age,
	}
	c.Send(&protocol.Chunk{FrameHeader: header, FrameSize: 1, Data: []byte{0}})
}

func (f *fixture) expectNewest(expected uint32) {
	f.T.Helper()
	if actual := f.upstream.Status().Newest.Sequence; actual != expected {
		f.T.Errorf("the stream's newest frame is %d; expected %d", actual, expected)
	}
}

func TestNewRootTakesTheFormerOriginsFramesFirst(t *testing.T) {
	f := newFixture(t)
	active := f.FindOpen("active").Accept(protocol.StateHealthy)
	f.sendFrame(active, 50, 0)
	f.sendFrame(active, 51, 0)
	former := f.FindOpen("standby").Accept(protocol.StateHealthy)
	f.sendFrame(former, 48, time.Second)
	f.sendFrame(former, 49, time.Second)
	f.expectNewest(51)
	if parent := f.upstream.Status().Parent; parent != "standby" {
		t.Errorf("the first frame came from %s; expected standby", parent)
	}
}

func TestNewRootWaitsOnlyWhileEarlierFramesMayCome(t *testing.T) {
	for name, test := range map[string]struct {
		sequence      uint32
		age, duration time.Duration
		prepareOther  func(*fixture)
	}{
		"the epoch's first frame": {sequence: 1},
		"a full ring":             {sequence: 50, age: fullRingAge},
		"an origin without frames": {sequence: 50, duration: ringTimeout, prepareOther: func(f *fixture) {
			f.FindOpen("standby").Accept(protocol.StateHealthy)
		}},
		"a dead origin":   {sequence: 50, prepareOther: func(f *fixture) { f.FindOpen("standby").Reset() }},
		"a silent origin": {sequence: 50, duration: maxMergeDuration},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if test.prepareOther != nil {
				test.prepareOther(f)
			}
			if f.sendFrame(f.FindOpen("active").Accept(protocol.StateHealthy), test.sequence, test.age); test.duration > 0 {
				f.Advance(test.duration - time.Millisecond)
				f.expectNewest(0)
				f.Advance(tickInterval)
			}
			f.expectNewest(test.sequence)
		})
	}
}
