package replay

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media/hls"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

func (regularFrames) scanRange(uint32, record.Range, time.Duration) interleavedScan {
	panic("an epoch without audio was scanned")
}

func (f irregularFrames) scanRange(_ uint32, sequences record.Range, start time.Duration) interleavedScan {
	return scanSamples(f[sequences.First-1:sequences.Last].listSamples(), start)
}

func (f irregularFrames) listSamples() (samples []isobmff.Sample) {
	for _, frame := range f {
		samples = append(samples, isobmff.Sample{Timestamp: frame.Timestamp, Kind: frame.Kind})
	}
	return samples
}

// addAudio interleaves packets with a skew. They pause as well, but not together with the video.
func (f irregularFrames) addAudio(random *rand.Rand) irregularFrames {
	skew := time.Duration(random.Int64N(int64(2*protocol.MaxTrackSkew))) - protocol.MaxTrackSkew
	interval, mixed := 10*time.Millisecond<<random.IntN(4), slices.Clone(f)
	for timestamp := time.Duration(0); len(mixed) < 4*len(f); timestamp += interval {
		mixed = append(mixed, protocol.FrameHeader{Kind: protocol.Audio, Timestamp: timestamp})
		if random.IntN(500) == 0 {
			timestamp += time.Duration(random.IntN(30_000)) * time.Millisecond
		}
	}
	getPosition := func(frame protocol.FrameHeader) time.Duration {
		if frame.Kind == protocol.Audio {
			return frame.Timestamp + skew
		}
		return frame.Timestamp
	}
	slices.SortStableFunc(mixed[1:], func(a, b protocol.FrameHeader) int { return cmp.Compare(getPosition(a), getPosition(b)) })
	return mixed
}

func (f irregularFrames) buildAudioListing(count int, configure func(*plan)) *listing {
	return f.buildListing(count, func(p *plan) {
		last := slices.MaxFunc(f[:count], func(a, b protocol.FrameHeader) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		p.union.Epochs[0].LastTimestamp = protocol.ToMicroseconds(last.Timestamp)
		p.union.Epochs[0].Descriptor.Config = protocol.StreamConfig{Epoch: 1, Audio: opusConfig}
		configure(p)
	})
}

func TestPlaylistWithAudioOnlyGrowsAndKeepsItsLimits(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		frames := newIrregularFrames(random, 700).addAudio(random)
		final := frames.buildAudioListing(len(frames), endMatch)
		_, finalEntries := splitPlaylist(t, final)
		for count := 1; count <= len(frames); count += 1 + random.IntN(200) {
			if _, entries := splitPlaylist(t, frames.buildAudioListing(count, interruptMatch)); !strings.HasPrefix(finalEntries, entries) {
				t.Fatalf("seed %d: the playlist of %d frames is no prefix of the final one:\n%s", seed, count, entries)
			}
		}
		var previous protocol.Segment
		for _, segment := range final.settled {
			duration := (segment.End - segment.Start).Duration()
			isInLimits := duration > 0 && duration.Round(time.Second) <= hls.TargetDuration &&
				segment.Last-segment.First < hls.MaxInterleavedFrameCount
			isAfterEnd := func(frame protocol.FrameHeader) bool {
				return frame.Kind.IsVideo() && frame.Timestamp >= segment.End.Duration()
			}
			if segment.First != previous.Last+1 || !isInLimits || slices.ContainsFunc(frames[segment.First-1:segment.Last], isAfterEnd) {
				t.Fatalf("seed %d: %+v follows %+v", seed, segment, previous)
			}
			previous = segment
		}
		if previous.Last != uint32(len(frames)) {
			t.Fatalf("seed %d: the last segment is %+v; expected %d frames", seed, previous, len(frames))
		}
	}
}

func TestPlaylistRemovesALongPauseWithinAGOP(t *testing.T) {
	frames := irregularFrames(parseFrames("K0 P1000 P181000 K182000 K200000"))
	listed := frames.buildListing(len(frames), endMatch)
	expected := `#EXTINF:1.033333, 1-1-2-1033333.m4s #EXTINF:1.000000, 1-3-3-182000000-shift179966667.m4s
		#EXTINF:0.033333, 1-4-4-182033333-shift179966667.m4s #EXT-X-DISCONTINUITY #EXTINF:0.033333, 1-5-5-200033333.m4s`
	if _, entries := splitPlaylist(t, listed); !strings.Contains(entries, strings.Join(strings.Fields(expected), "\n")) {
		t.Errorf("the playlist is:\n%s", entries)
	}
	for name, expected := range map[string]bool{
		"1-3-3-182000000.m4s": true, "1-3-3-182000000-shift179966667.m4s": true,
		"1-3-3-182000000-shift1.m4s": false, "1-3-3-182000000-muted.m4s": false, "1-3-init.mp4": false,
	} {
		if _, isFound := listed.findResource(name, protocol.FrameID{Epoch: 1, Sequence: 3}); isFound != expected {
			t.Errorf("%s is served: %t", name, isFound)
		}
	}
}

func TestFileEndsWhenAnyTrackReachesTheEndOfItsRange(t *testing.T) {
	frames := irregularFrames(parseFrames("K0 A0 A1100 K1000 P1050 A1200"))
	for to, expectedLast := range map[time.Duration]uint32{1050 * time.Millisecond: 2, 1100 * time.Millisecond: 3, unbounded: 6} {
		segments := trimToInterval([]sampledSegment{
			{protocol.Segment{First: 1, Last: 3}, frames[:3].listSamples()}, {protocol.Segment{First: 4, Last: 6}, frames[3:].listSamples()},
		}, interval{to: to})
		if last := segments[len(segments)-1].Last; last != expectedLast {
			t.Errorf("the file to %v ends with frame %d; expected %d", to, last, expectedLast)
		}
	}
}

func TestSegmentsOfAMatchWithEventsStartWithAPicture(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		var frames irregularFrames
		for _, frame := range newIrregularFrames(random, 700) {
			event := protocol.FrameHeader{Kind: protocol.EventFrame, Timestamp: frame.Timestamp}
			frames = append(append(frames, frame), slices.Repeat(irregularFrames{event}, random.IntN(4))...)
		}
		final := frames.buildListing(len(frames), endMatch)
		_, finalEntries := splitPlaylist(t, final)
		for count := 1; count <= len(frames); count += 1 + random.IntN(50) {
			if _, entries := splitPlaylist(t, frames.buildListing(count, interruptMatch)); !strings.HasPrefix(finalEntries, entries) {
				t.Fatalf("seed %d: the playlist of %d frames is no prefix of the final one:\n%s", seed, count, entries)
			}
		}
		nextSequence := uint32(1)
		for _, segment := range final.settled {
			if segment.First != nextSequence || !frames[segment.First-1].Kind.IsVideo() || frames[segment.Last-1].Timestamp >= segment.End.Duration() {
				t.Fatalf("seed %d: %+v follows frame %d", seed, segment, nextSequence-1)
			}
			nextSequence = segment.Last + 1
		}
	}
}
