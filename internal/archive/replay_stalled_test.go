package archive

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// storeKeyframes gives ids the frames from first to last of the live match m, which are 2 s apart.
func (c *testCluster) storeKeyframes(first, last uint32, ids ...string) {
	config := vp9Config
	config.Epoch = 1
	records := []record.Record{record.NewEpoch("m", 1, &record.Descriptor{Config: config})}
	for sequence := first; sequence <= last; sequence++ {
		frame := protocol.Frame{Payload: vp9Keyframe}
		frame.Epoch, frame.Sequence, frame.Timestamp = 1, sequence, time.Duration(sequence-1)*2*time.Second
		records = append(records, record.Record{Type: record.TypeFrame, Match: "m", Frame: frame})
	}
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.Match, match.State, match.Epoch, match.Archives = "m", protocol.MatchLive, 1, nodeIDs
	})
	for _, id := range ids {
		testenv.RequireNoError(c.t, c.nodes[id].store.Merge(c.t.Context(), records...))
	}
}

// startWithKeyframes returns a cluster without repair whose nodes all have three frames of match m.
func startWithKeyframes(t *testing.T) *testCluster {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	c.arePeersCut.Store(true)
	c.storeKeyframes(1, 3, nodeIDs...)
	return c
}

// requireMovieFrames returns the file that a new relay serves under name.
func (c *testCluster) requireMovieFrames(match cluster.MatchRecord, name string, expectedCount int) []byte {
	c.t.Helper()
	response := c.startLimitedRelay(match, time.Now().Add(time.Hour))(name)
	if frameCount := bytes.Count(response.Body.Bytes(), vp9Keyframe); frameCount != expectedCount || response.Code != http.StatusOK {
		c.t.Errorf("stalled %t: %s has status %d and %d frames; expected %d", match.Stalled, name, response.Code, frameCount, expectedCount)
	}
	return response.Body.Bytes()
}

// The encoder has left after three saved GOPs. The coordinators may or may not report that yet.
func TestMovieOfALiveMatchHasItsLastGOPWhetherOrNotItIsStalled(t *testing.T) {
	c := startWithKeyframes(t)
	files := map[string][]byte{}
	for _, isStalled := range []bool{true, false} {
		match := c.getMatch("m")
		match.Stalled = isStalled
		for _, name := range []string{"recording.mp4", "recording.mp4?to=4s"} {
			if file := c.requireMovieFrames(match, name, 3); isStalled {
				files[name] = file
			} else if !bytes.Equal(file, files[name]) {
				t.Errorf("%s has changed with the state of the match", name)
			}
		}
		var index protocol.RecordingIndex
		response := c.startLimitedRelay(match, time.Now().Add(time.Hour))("index.json")
		testenv.RequireNoError(t, json.Unmarshal(response.Body.Bytes(), &index))
		if index.Stalled != isStalled || index.Complete || len(index.Segments) != 2 {
			t.Errorf("stalled %t: index = %+v", isStalled, index)
		}
	}
}

func TestMovieOfAnInterruptedMatchOmitsFramesThatASealCanExclude(t *testing.T) {
	c := startWithKeyframes(t)
	c.storeKeyframes(4, 4, "c")
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.State, match.Abandoned = protocol.MatchEnded, true })
	c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 3)
	c.hideNode("a") // which may have frame 4 too
	c.requireMovieError("", "unavailable")
}

// Node a has a full disk, and node c is far away.
func TestListingWaitsForTheThirdNodeIfOneOfTwoIsBehind(t *testing.T) {
	c := startWithKeyframes(t)
	c.storeKeyframes(4, 9, "b", "c")
	c.nodes["c"].delay.Store(int64(400 * time.Millisecond))
	c.requireLastListedFrame(8)
}

func TestNextFrameChangesNoByteOfAGrowingMovie(t *testing.T) {
	c := startWithKeyframes(t)
	before := c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 3)
	c.storeKeyframes(4, 4, nodeIDs...)
	if after := c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 4); !bytes.HasPrefix(after, before) {
		t.Error("the earlier file is no prefix of the later one")
	}
}

// Node a has a full disk, and node b has crashed after it saved frame 4 together with c.
func TestMovieOfALiveMatchWaitsForFramesThatAnAbsentNodeMayHaveSaved(t *testing.T) {
	c := startWithKeyframes(t)
	c.storeKeyframes(4, 4, "b", "c")
	c.hideNode("b")
	c.requireMovieError("", "unavailable")
	c.requireMovieFrames(c.getMatch("m"), "recording.mp4?to=4s", 3)
	c.storeKeyframes(4, 4, "a")
	c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 4)
}
