package archive

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"slices"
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
	records := []record.Record{record.NewEpoch("m", 1, &record.Descriptor{Config: config, ReplicaSet: c.getMatch("m").ReplicaSet})}
	for sequence := first; sequence <= last; sequence++ {
		frame := protocol.Frame{Payload: vp9Keyframe}
		frame.Epoch, frame.Sequence, frame.Timestamp = 1, sequence, time.Duration(sequence-1)*2*time.Second
		records = append(records, record.Record{Type: record.TypeFrame, Match: "m", Frame: frame})
	}
	for _, id := range ids {
		testenv.RequireNoError(c.t, c.nodes[id].store.Merge(c.t.Context(), records...))
	}
}

// storeKeyframeAt gives ids one more frame of the epoch that storeKeyframes has begun.
func (c *testCluster) storeKeyframeAt(sequence uint32, timestamp time.Duration, ids ...string) {
	stored := record.Record{Type: record.TypeFrame, Match: "m", Frame: protocol.Frame{Payload: vp9Keyframe}}
	stored.Epoch, stored.Sequence, stored.Timestamp = 1, sequence, timestamp
	for _, id := range ids {
		testenv.RequireNoError(c.t, c.nodes[id].store.Merge(c.t.Context(), stored))
	}
}

// startWithKeyframes returns a cluster without repair whose nodes all have three frames of match m.
func startWithKeyframes(t *testing.T) *testCluster {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	c.arePeersCut.Store(true)
	c.grantEpoch("m", 0)
	c.storeKeyframes(1, 3, nodeIDs...)
	return c
}

// startWithLegacyKeyframes is startWithKeyframes for an interrupted match of release 3c65ee8 that has no decision yet.
func startWithLegacyKeyframes(t *testing.T, manifest record.Manifest) *testCluster {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	c.isDriverPaused.Store(true)
	c.storeKeyframes(1, 3, nodeIDs...)
	manifest.Archives, manifest.EndedAt, manifest.FrameCount = nodeIDs, time.Now(), 3
	manifest.LastFrame = protocol.FrameID{Epoch: 1, Sequence: 3}
	stored := record.Record{Type: record.TypeManifest, Match: "m"}
	stored.Payload = testenv.Must(json.Marshal(manifest))(t)
	c.storeRecords(stored)
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.Epoch, match.Archives = 1, nodeIDs
		match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, manifest.EndedAt
		match.AddLegacyLedger()
	})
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

func TestMovieOfAnInterruptedMatchHasOnlyDecidedFrames(t *testing.T) {
	c := startWithKeyframes(t)
	c.storeKeyframes(4, 4, "c")
	revealA := c.hideNode("a")
	c.recordInterruption("m")
	c.requireMovieError("", "unavailable") // node a may have frame 4 too
	revealC := c.hideNode("c")
	revealA()
	c.waitForDecision("m")
	revealC()
	c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 3)
}

// Node a has a full disk, and node c is far away.
func TestListingWaitsForTheThirdNodeIfOneOfTwoIsBehind(t *testing.T) {
	c := startWithKeyframes(t)
	c.storeKeyframes(4, 9, "b", "c")
	c.nodes["c"].delay.Store(int64(400 * time.Millisecond))
	c.requireLastListedFrame(8)
}

// listFragmentTimes returns the start and the duration, in microseconds, of each fragment, and the offset of the last duration.
func listFragmentTimes(file []byte) (times [][2]uint32, lastDurationOffset int) {
	const startOffset, durationOffset = 4, 16 // from the end of "tfdt" and the start of "trun"
	for _, fragment := range bytes.Split(file, []byte("tfdt"))[1:] {
		duration := fragment[bytes.Index(fragment, []byte("trun"))+durationOffset:]
		times = append(times, [2]uint32{binary.BigEndian.Uint32(fragment[startOffset:]), binary.BigEndian.Uint32(duration)})
	}
	return times, bytes.LastIndex(file, []byte("trun")) + durationOffset
}

// The frames are 2 s apart. Firefox would take the rest of such a pause for a hole.
func TestFrameOfAGrowingMovieLastsUntilTheNext(t *testing.T) {
	c := startWithKeyframes(t)
	times, _ := listFragmentTimes(c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 3))
	if expected := [][2]uint32{{0, 2e6}, {2e6, 2e6}, {4e6, 33333}}; !slices.Equal(times, expected) {
		t.Errorf("the fragments have the starts and durations %v; expected %v", times, expected)
	}
}

func TestFrameAfterAPauseChangesOnlyTheLastDurationOfAGrowingMovie(t *testing.T) {
	c := startWithKeyframes(t)
	before := c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 3)
	_, offset := listFragmentTimes(before)
	binary.BigEndian.PutUint32(before[offset:], 2e6)
	c.storeKeyframes(4, 4, nodeIDs...)
	if after := c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 4); !bytes.HasPrefix(after, before) {
		t.Error("the earlier file, with the exact duration of its last frame, is no prefix of the later one")
	}
}

// The timestamps are rounded to milliseconds, so the intervals are 33 or 34 ms.
func TestNextFrameAtAConstantRateChangesNoByteOfAGrowingMovie(t *testing.T) {
	c := startWithKeyframes(t)
	var before []byte
	for sequence := uint32(4); sequence <= 8; sequence++ {
		c.storeKeyframeAt(sequence, (4*time.Second + time.Duration(sequence-3)*time.Second/30).Round(time.Millisecond), nodeIDs...)
		after := c.requireMovieFrames(c.getMatch("m"), "recording.mp4", int(sequence))
		if !bytes.HasPrefix(after, before) {
			t.Errorf("the file before frame %d is no prefix of the later one", sequence)
		}
		before = after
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

// The relay keeps its earlier listing, because the quorum of a and c has a shorter one.
func TestEarlierListingOmitsNoSavedFrameFromAMovie(t *testing.T) {
	c := startWithKeyframes(t)
	c.storeKeyframes(4, 4, "b", "c")
	fetchResource := c.startLimitedRelay(c.getMatch("m"), time.Now().Add(time.Hour))
	if frameCount := bytes.Count(fetchResource("recording.mp4").Body.Bytes(), vp9Keyframe); frameCount != 4 {
		t.Fatalf("the first file has %d frames; expected 4", frameCount)
	}
	c.storeKeyframeAt(5, 6100*time.Millisecond, "b", "c")
	c.hideNode("b")
	if response := fetchResource("recording.mp4"); response.Code != http.StatusServiceUnavailable {
		t.Errorf("the second file has status %d and %d of 5 frames", response.Code, bytes.Count(response.Body.Bytes(), vp9Keyframe))
	}
}
