package replay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media/hls"
	"tuvalo.example/spectator/protocol"
)

const frameInterval = 100 * time.Millisecond

// regularFrames is a frameIndex whose GOPs have that many frames. Each epoch starts 1,000 s after the previous one.
type regularFrames uint32

func (regularFrames) getTimestamp(id protocol.FrameID) time.Duration {
	return time.Duration(id.Epoch-1)*1000*time.Second + time.Duration(id.Sequence-1)*frameInterval
}

func (f regularFrames) listKeyframes(epoch *record.EpochSummary) (keyframes []record.Keyframe) {
	for id := (protocol.FrameID{Epoch: epoch.Epoch, Sequence: 1}); id.Sequence <= epoch.Frames.GetLast(); id.Sequence += uint32(f) {
		keyframes = append(keyframes, record.Keyframe{Sequence: id.Sequence, Timestamp: protocol.ToMicroseconds(f.getTimestamp(id))})
	}
	return keyframes
}

func newRanges(bounds ...uint32) (set record.RangeSet) {
	for pair := range slices.Chunk(bounds, 2) {
		set = set.Add(record.Range{First: pair[0], Last: pair[1]})
	}
	return set
}

func (f regularFrames) buildIndex(floor protocol.FrameID, hasQuorum bool, epochs ...record.EpochSummary) protocol.RecordingIndex {
	p := &plan{info: protocol.ReplayInfo{State: protocol.MatchLive}, lastEpoch: uint32(len(epochs))}
	p.floor = floor
	for index, epoch := range epochs {
		epoch.Epoch = uint32(index + 1)
		epoch.Descriptor = &record.Descriptor{TimestampBase: protocol.ToMicroseconds(f.getTimestamp(protocol.FrameID{Epoch: epoch.Epoch, Sequence: 1}))}
		epoch.LastTimestamp = protocol.ToMicroseconds(f.getTimestamp(protocol.FrameID{Epoch: epoch.Epoch, Sequence: epoch.Frames.GetLast()}))
		p.union.Epochs = append(p.union.Epochs, epoch)
	}
	if !hasQuorum {
		p.quorumError = protocol.Errorf(protocol.CodeUnavailable, "no quorum")
	}
	if err := p.planEpochs(); err != nil {
		panic(err)
	}
	return cutSegments(p, f, false, map[string]time.Duration{})
}

func formatIndex(index protocol.RecordingIndex) string {
	var fields []string
	for _, segment := range index.Segments {
		prefix := map[bool]string{true: "+"}[segment.Dependent] + map[bool]string{true: "lost"}[segment.Lost]
		fields = append(fields, fmt.Sprintf("%s%d-%d", prefix, segment.First, segment.Last))
	}
	switch {
	case index.Complete:
		fields = append(fields, "complete")
	case index.Error != nil:
		fields = append(fields, string(index.Error.Code))
	case index.Backfilling:
		fields = append(fields, "backfilling")
	}
	return strings.Join(fields, " ")
}

func TestSegmentsAreListedOnceNothingCanChangeThem(t *testing.T) {
	type epochs = []record.EpochSummary
	none, final := protocol.FrameID{}, cluster.FinalFloor
	for name, test := range map[string]struct {
		gopLength regularFrames
		floor     protocol.FrameID
		hasQuorum bool
		epochs    epochs
		expected  string
	}{
		"live":                     {20, none, true, epochs{{Frames: newRanges(1, 45)}}, "1-20 21-40"},
		"ended, from one node":     {20, final, false, epochs{{Frames: newRanges(1, 45)}}, "1-20 21-40 41-45 complete"},
		"short GOPs":               {3, none, true, epochs{{Frames: newRanges(1, 25)}}, "1-12 13-21"},
		"long GOP":                 {300, none, true, epochs{{Frames: newRanges(1, 301)}}, "1-104 +105-208 +209-300"},
		"undecided gap":            {20, none, true, epochs{{Frames: newRanges(1, 25, 61, 100_000)}}, "1-20 backfilling"},
		"partly decided gap":       {20, protocol.FrameID{Epoch: 1, Sequence: 59}, true, epochs{{Frames: newRanges(1, 25, 61, 85)}}, "1-20 backfilling"},
		"decided gap":              {20, protocol.FrameID{Epoch: 1, Sequence: 60}, true, epochs{{Frames: newRanges(1, 25, 61, 85)}}, "1-20 21-25 61-80"},
		"final gap":                {20, final, true, epochs{{Frames: newRanges(1, 25, 30, 45)}}, "1-20 21-25 41-45 complete"},
		"gap without quorum":       {20, none, false, epochs{{Frames: newRanges(1, 25, 41, 45), Ended: true, EndSequence: 45}}, "1-20 unavailable"},
		"old epoch without quorum": {20, none, false, epochs{{Frames: newRanges(1, 25)}, {Frames: newRanges(1, 25)}}, "1-20 unavailable"},
		"undecided epoch":          {20, none, true, epochs{{Frames: newRanges(1, 25)}, {Frames: newRanges(1, 25)}}, "1-20 backfilling"},
		"sealed epoch": {
			20, protocol.FrameID{Epoch: 3}, true, epochs{{Frames: newRanges(1, 45), TimestampLimit: 2_400_001}, {}, {Frames: newRanges(1, 25)}}, "1-20 21-25 1-20",
		},
		"loss in a live epoch": {20, none, true, epochs{{Frames: newRanges(1, 24, 41, 65), Undeniable: newRanges(25, 40)}}, "1-20 21-24 lost25-40 41-60"},
		"losses": {
			20, final, true, epochs{{Frames: newRanges(1, 24, 26, 45), Undeniable: newRanges(25, 25, 46, 50)}},
			"1-20 21-24 lost25-25 41-45 lost46-50 complete",
		},
	} {
		index := test.gopLength.buildIndex(test.floor, test.hasQuorum, test.epochs...)
		if actual := formatIndex(index); actual != test.expected {
			t.Errorf("%s: the index is %q; expected %q", name, actual, test.expected)
		}
	}
}

func TestPlaylistOnlyGrowsInAnyOrderOfArrival(t *testing.T) {
	for seed := range 100 {
		gopLength := regularFrames(1 + 4*seed)
		const blockCount, blockSize = 20, 37
		var epoch record.EpochSummary
		var previous []protocol.Segment
		for count, block := range rand.New(rand.NewPCG(uint64(seed), 0)).Perm(blockCount) {
			epoch.Frames = epoch.Frames.Add(record.Range{First: uint32(block*blockSize + 1), Last: uint32((block + 1) * blockSize)})
			epoch.Ended, epoch.EndSequence = count == blockCount-1, blockCount*blockSize
			floor := map[bool]protocol.FrameID{true: cluster.FinalFloor}[epoch.Ended]
			segments := gopLength.buildIndex(floor, true, epoch).Segments
			if len(segments) < len(previous) || !slices.Equal(segments[:len(previous)], previous) {
				t.Fatalf("seed %d: with frames %v, the segments changed from %v to %v", seed, epoch.Frames, previous, segments)
			}
			previous = segments
		}
		var last protocol.Segment
		for _, segment := range append(previous, protocol.Segment{First: epoch.EndSequence + 1, Start: protocol.ToMicroseconds(blockCount * blockSize * frameInterval)}) {
			if segment.First != last.Last+1 || segment.Start != last.End || last.Last-last.First >= hls.MaxSegmentFrameCount {
				t.Fatalf("seed %d: %+v follows %+v", seed, segment, last)
			}
			last = segment
		}
	}
}

func TestPlaylistMarksGapsLossesAndEpochs(t *testing.T) {
	index := regularFrames(20).buildIndex(cluster.FinalFloor, true, record.EpochSummary{Frames: newRanges(1, 20, 41, 45), Undeniable: newRanges(46, 46)},
		record.EpochSummary{Frames: newRanges(1, 2), Ended: true, EndSequence: 2})
	expected := `#EXTM3U #EXT-X-VERSION:6 #EXT-X-TARGETDURATION:10 #EXT-X-PLAYLIST-TYPE:EVENT
		#EXT-X-MAP:URI="1-1-init.mp4" #EXTINF:2.000000, 1-1-20-2000000.m4s
		#EXT-X-DISCONTINUITY #EXTINF:0.500000, 1-41-45-4500000.m4s
		#EXT-X-DISCONTINUITY #EXTINF:1.000000, 1-46-46-4500000.m4s
		#EXT-X-DISCONTINUITY #EXT-X-MAP:URI="2-1-init.mp4" #EXTINF:0.200000, 2-1-2-1000200000.m4s #EXT-X-ENDLIST`
	actual := string(formatPlaylist(playlistTracks{}, index.Segments, playlistKey{}, index.Complete))
	if actual != strings.Join(strings.Fields(expected), "\n")+"\n" {
		t.Errorf("the playlist is:\n%s", actual)
	}
}

func FuzzParseSegmentName(f *testing.F) {
	f.Add("1-61-120-4000000.m4s")
	f.Fuzz(func(t *testing.T, name string) {
		if id, err := parseSegmentName(name); err == nil && !strings.Contains(name, fmt.Sprint(id.Sequence, "-")) {
			t.Errorf("%q names frame %+v", name, id)
		}
	})
}
