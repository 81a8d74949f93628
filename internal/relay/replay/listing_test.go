package replay

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media/hls"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// irregularFrames is the frameIndex of one epoch. The sequence of a frame is its index plus 1.
type irregularFrames []protocol.FrameHeader

// newIrregularFrames draws a frame rate, a GOP length, and occasional pauses of up to 30 s.
func newIrregularFrames(random *rand.Rand, count int) (frames irregularFrames) {
	interval, gopLength := time.Millisecond<<random.IntN(13), 1<<random.IntN(11)
	for frame := (protocol.FrameHeader{}); len(frames) < count; frame.Timestamp += interval {
		frames = append(frames, frame)
		frame.Kind = protocol.T0
		if random.IntN(gopLength) == 0 {
			frame.Kind = protocol.Keyframe
		}
		if random.IntN(100) == 0 {
			frame.Timestamp += time.Duration(random.IntN(30_000)) * time.Millisecond
		}
	}
	return frames
}

func (f irregularFrames) getTimestamp(id protocol.FrameID) time.Duration {
	return f[id.Sequence-1].Timestamp
}

func (f irregularFrames) listKeyframes(*record.EpochSummary) (keyframes []record.Keyframe) {
	for index, frame := range f {
		if frame.Kind == protocol.Keyframe {
			timestamp := protocol.ToMicroseconds(frame.Timestamp)
			keyframes = append(keyframes, record.Keyframe{Sequence: uint32(index + 1), Timestamp: timestamp})
		}
	}
	return keyframes
}

// buildListing lists the first count frames. configure may be nil.
func (f irregularFrames) buildListing(count int, configure func(*plan)) *listing {
	p := &plan{info: protocol.ReplayInfo{State: protocol.MatchLive}, lastEpoch: 1}
	p.union.Epochs = []record.EpochSummary{{
		Epoch: 1, Descriptor: &record.Descriptor{}, Frames: newRanges(1, uint32(count)),
		LastTimestamp: protocol.ToMicroseconds(f[count-1].Timestamp),
	}}
	if configure != nil {
		configure(p)
	}
	if err := p.planEpochs(); err != nil {
		panic(err)
	}
	return newListing(p, f[:count])
}

func endMatch(p *plan)       { p.info.State, p.floor = protocol.MatchEnded, cluster.FinalFloor }
func interruptMatch(p *plan) { p.info.State, p.isInterrupted = protocol.MatchEnded, true }
func loseQuorum(p *plan)     { p.quorumError = newPublicError("no quorum") }

// splitPlaylist returns the target duration, and all other lines.
func splitPlaylist(t *testing.T, l *listing) (targetDuration time.Duration, entries string) {
	header, remainder, _ := strings.Cut(string(l.playlists[playlistKey{}]().plain), "#EXT-X-TARGETDURATION:")
	seconds, entries, _ := strings.Cut(remainder, "\n")
	return testenv.Must(time.ParseDuration(seconds + "s"))(t), header + entries
}

func TestPlaylistOnlyGrowsAndKeepsItsTargetDurationWithAnyTiming(t *testing.T) {
	const frameCount = 700
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		frames := newIrregularFrames(random, frameCount)
		final := frames.buildListing(frameCount, endMatch)
		finalTarget, finalEntries := splitPlaylist(t, final)
		if expected := hls.TargetDuration; finalTarget != expected {
			t.Fatalf("seed %d: the final target duration is %v; expected %v", seed, finalTarget, expected)
		}
		for count := 1; count <= frameCount; count += 1 + random.IntN(40) {
			interrupted := frames.buildListing(count, interruptMatch)
			target, playlist := splitPlaylist(t, interrupted)
			if expected := hls.TargetDuration; target != expected {
				t.Fatalf("seed %d: the target duration of %d frames is %v; expected %v", seed, count, target, expected)
			}
			if !strings.HasPrefix(finalEntries, playlist) {
				t.Fatalf("seed %d: the playlist of %d frames is no prefix of the final one:\n%s", seed, count, playlist)
			}
			index := interrupted.index
			if index.Complete || !index.Interrupted || getLastFrame(index.Segments).Sequence != uint32(count) {
				t.Fatalf("seed %d: the index of an interrupted match of %d frames is %+v", seed, count, index)
			}
		}
		var previous protocol.Segment
		for _, segment := range final.settled {
			duration := (segment.End - segment.Start).Duration()
			isInOrder := segment.First == previous.Last+1 && segment.Start >= previous.End
			holdsItsFrames := segment.Start.Duration() == frames[segment.First-1].Timestamp &&
				segment.End.Duration() > frames[segment.Last-1].Timestamp
			isInLimits := duration.Round(time.Second) <= hls.TargetDuration &&
				frames[segment.Last-1].Timestamp-segment.Start.Duration() <= hls.MaxSegmentDuration &&
				segment.Last-segment.First < hls.MaxSegmentFrameCount
			if !isInOrder || !holdsItsFrames || !isInLimits {
				t.Fatalf("seed %d: %+v follows %+v", seed, segment, previous)
			}
			previous = segment
		}
	}
}

// hasDiscontinuityAtPause reports whether players reset their decoder at a pause before a frame of nextKind.
func hasDiscontinuityAtPause(t *testing.T, pause time.Duration, nextKind protocol.FrameKind) bool {
	frames := irregularFrames{{}, {Kind: protocol.T0, Timestamp: time.Second}, {Kind: nextKind, Timestamp: time.Second + pause}}
	_, entries := splitPlaylist(t, frames.buildListing(len(frames), endMatch))
	return strings.Contains(entries, "#EXT-X-DISCONTINUITY")
}

func TestLongPauseIsADiscontinuityOnlyBeforeAKeyframe(t *testing.T) {
	for _, pause := range []time.Duration{11 * time.Second, time.Minute, 3 * time.Minute, time.Hour} {
		for _, kind := range []protocol.FrameKind{protocol.Keyframe, protocol.T0, protocol.T1} {
			if actual := hasDiscontinuityAtPause(t, pause, kind); actual != (kind == protocol.Keyframe) {
				t.Errorf("a pause of %v before a frame of kind %v is a discontinuity: %v", pause, kind, actual)
			}
		}
	}
}

func TestListingIsKeptUnlessAQuorumExtendsIt(t *testing.T) {
	var frames irregularFrames
	for index := range 10 {
		frames = append(frames, protocol.FrameHeader{Timestamp: time.Duration(index) * time.Second})
	}
	var listed *listing
	for step, test := range []struct {
		frameCount    int
		configure     func(*plan)
		expectedCount int
		hasError      bool
	}{
		{6, loseQuorum, 5, true}, {5, nil, 4, false}, {3, loseQuorum, 4, true}, {9, loseQuorum, 4, true}, {4, nil, 4, false},
		{7, nil, 6, false}, {8, endMatch, 8, false}, {2, loseQuorum, 8, false},
	} {
		listed = chooseListing(listed, frames.buildListing(test.frameCount, test.configure))
		hasError := strings.Contains(string(listed.getIndex().plain), "no quorum")
		if !slices.Equal(listed.settled, listed.index.Segments) || len(listed.settled) != test.expectedCount ||
			hasError != test.hasError {
			t.Errorf("step %d: the index is %s; expected %d segments", step, listed.getIndex().plain, test.expectedCount)
		}
		if hasPlaylist := listed.playlistError == nil; hasPlaylist != (step > 0) {
			t.Errorf("step %d: the playlist's error is %v", step, listed.playlistError)
		}
	}
}

func TestOnlyAnInterruptedMatchListsSegmentsAfterAnOpenGap(t *testing.T) {
	var frames irregularFrames
	for index := range 10 {
		frames = append(frames, protocol.FrameHeader{Timestamp: time.Duration(index) * time.Second})
	}
	for name, test := range map[string]struct {
		configure  func(*plan)
		frames     record.RangeSet
		hasOpenGap bool
	}{
		"interrupted":                  {interruptMatch, newRanges(1, 10), false},
		"interrupted with a gap":       {interruptMatch, newRanges(1, 4, 7, 10), true},
		"interrupted with a first gap": {interruptMatch, newRanges(3, 10), true},
		"live with a gap":              {func(*plan) {}, newRanges(1, 4, 7, 10), false},
		"ended with a gap":             {endMatch, newRanges(1, 4, 7, 10), false},
	} {
		listed := frames.buildListing(len(frames), func(p *plan) {
			p.union.Epochs[0].Frames = test.frames
			test.configure(p)
		})
		if listed.hasOpenGap() != test.hasOpenGap {
			t.Errorf("%s: hasOpenGap is %t with the segments %+v", name, !test.hasOpenGap, listed.index.Segments)
		}
	}
}

func TestKeptPlaylistIsRefusedOnceOtherRelaysMayHaveALongerOne(t *testing.T) {
	var frames irregularFrames
	for index := range 10 {
		frames = append(frames, protocol.FrameHeader{Timestamp: time.Duration(index) * time.Second})
	}
	for name, test := range map[string]struct {
		configure func(*plan)
		age       time.Duration
		isRefused bool
	}{"recent": {nil, maxSnapshotAge, false}, "old": {nil, maxSnapshotAge + 1, true}, "finished": {endMatch, time.Hour, false}} {
		kept := chooseListing(frames.buildListing(5, test.configure), frames.buildListing(9, loseQuorum))
		if isRefused := kept.refuseOutdatedPlaylist(test.age).playlistError != nil; isRefused != test.isRefused || kept.playlistError != nil {
			t.Errorf("%s: the playlist is refused: %t; the kept listing has the error %v", name, isRefused, kept.playlistError)
		}
	}
}
