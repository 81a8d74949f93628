package archive

import (
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// startWithStillPicture is startWithKeyframes with a fourth frame at 9 s, whose estimated end is 14 s.
func startWithStillPicture(t *testing.T) *testCluster {
	c := startWithKeyframes(t)
	frame := record.Record{Type: record.TypeFrame, Match: "m", Frame: protocol.Frame{Payload: vp9Keyframe}}
	frame.Epoch, frame.Sequence, frame.Reference, frame.Kind, frame.Timestamp = 1, 4, 3, protocol.T0, 9*time.Second
	c.storeRecords(frame)
	return c
}

func (c *testCluster) storeRecords(records ...record.Record) {
	for _, node := range c.nodes {
		testenv.RequireNoError(c.t, node.store.Merge(c.t.Context(), records...))
	}
}

// storeSecondEpoch continues match m with one frame at 10 s.
func (c *testCluster) storeSecondEpoch() {
	descriptor := &record.Descriptor{Config: vp9Config, TimestampBase: 1e7, ReplicaSet: c.grantEpoch("m", 10*time.Second).ReplicaSet}
	descriptor.Config.Epoch = 2
	frame := record.Record{Type: record.TypeFrame, Match: "m", Frame: protocol.Frame{Payload: vp9Keyframe}}
	frame.Epoch, frame.Sequence, frame.Timestamp = 2, 1, descriptor.TimestampBase.Duration()
	c.storeRecords(record.NewEpoch("m", 2, descriptor), frame)
	c.waitForDecision("m")
}

func TestMovieHasTheFramesThatAnEstimatedEndOverlaps(t *testing.T) {
	c := startWithStillPicture(t)
	c.storeSecondEpoch()
	for end, expectedCount := range map[string]int{"8s": 3, "9s": 4, "9500ms": 4, "10s": 5, "13s": 5} {
		c.requireMovieFrames(c.getMatch("m"), "recording.mp4?to="+end, expectedCount)
	}
}

func TestMovieReportsTheLossThatAnEstimatedEndOverlaps(t *testing.T) {
	c := startWithStillPicture(t)
	c.storeRecords(record.NewLoss("m", 1, record.Range{First: 5, Last: 5}))
	c.storeSecondEpoch()
	c.storeEnd(protocol.FrameID{Epoch: 2, Sequence: 1})
	c.waitForDecision("m")
	c.requireMovieFrames(c.getMatch("m"), "recording.mp4?to=9s", 4)
	response := c.startLimitedRelay(c.getMatch("m"), time.Now().Add(time.Hour))("recording.mp4?to=10s")
	if expected := protocol.AsError(protocol.NewLossError("m", protocol.FrameID{})).HTTPStatus(); response.Code != expected {
		t.Errorf("the status is %d; expected %d", response.Code, expected)
	}
}

func TestURLTokenReachesNoLaterFrameThatAnEstimatedEndOverlaps(t *testing.T) {
	c := startWithStillPicture(t)
	limit := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(limit) + time.Millisecond)
	c.storeSecondEpoch()
	fetchResource := c.startLimitedRelay(c.getMatch("m"), limit)
	for name, expected := range map[string]int{"replay?to=9s": http.StatusOK, "replay?to=10s": http.StatusUnauthorized} {
		if response := fetchResource(name); response.Code != expected {
			t.Errorf("%s has status %d; expected %d", name, response.Code, expected)
		}
	}
}
