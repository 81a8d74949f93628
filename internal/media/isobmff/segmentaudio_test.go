package isobmff

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	testFrameInterval = 40 * time.Millisecond
	testGOPSize       = 49
)

type testSound struct {
	config         protocol.AudioConfig
	packetPrefix   byte
	packetDuration time.Duration
}

var testSounds = map[string]testSound{
	"AAC at 8 kHz":  {newAACConfig(8000, "\x15\x88"), 0, 128 * time.Millisecond},
	"AAC at 16 kHz": {newAACConfig(16_000, "\x14\x08"), 0, 64 * time.Millisecond},
	"AAC at 48 kHz": {newAACConfig(48_000, "\x11\x88"), 0, 1024 * time.Second / 48_000},
	"Opus of 10 ms": {protocol.AudioConfig{Codec: "opus", SampleRate: 48_000, ChannelCount: 2}, 0xf0, 10 * time.Millisecond},
	"Opus of 20 ms": {protocol.AudioConfig{Codec: "opus", SampleRate: 48_000, ChannelCount: 2}, 0xf8, 20 * time.Millisecond},
}

func newAACConfig(sampleRate int, description protocol.Bytes) protocol.AudioConfig {
	return protocol.AudioConfig{Codec: "mp4a.40.2", SampleRate: sampleRate, ChannelCount: 1, Description: description}
}

// playedMatch has the time at which a browser plays each published picture and packet, by its published time.
type playedMatch struct {
	pictures, packets []playedSample
	// correctionCount counts the silent and the omitted packets.
	correctionCount int
}

type playedSample struct{ published, played time.Duration }

// playSegments packages each GOP of a match with B-frames by itself, and plays all packets back to back.
// getStep returns the time from one packet's timestamp to the next.
func playSegments(t *testing.T, sound testSound, duration time.Duration, getStep func() time.Duration) (match playedMatch) {
	var samples []Sample
	pictureCount := int(duration/testFrameInterval) / testGOPSize * testGOPSize
	for index := range pictureCount {
		picture := Sample{Timestamp: time.Duration(index) * testFrameInterval, PresentationOffset: testFrameInterval, Size: 1}
		if position := index % testGOPSize; position > 0 {
			picture.Kind, picture.PresentationOffset = protocol.T0, time.Duration(position%2*2)*testFrameInterval
		}
		samples = append(samples, picture)
	}
	end := time.Duration(pictureCount) * testFrameInterval
	for timestamp := 7 * time.Millisecond; timestamp < end; timestamp += getStep() {
		packet := Sample{Timestamp: timestamp.Round(time.Microsecond), Size: 1, Kind: protocol.Audio}
		packet.PacketPrefix[0] = sound.packetPrefix
		samples, match.correctionCount = append(samples, packet), match.correctionCount+1
	}
	slices.SortStableFunc(samples, func(a, b Sample) int { return cmp.Compare(a.Timestamp, b.Timestamp) })

	format := testenv.Must(NewAudioFormat(protocol.StreamConfig{Audio: sound.config}))(t)
	endTicks := map[uint32]uint64{}
	for first, next := 0, 1; first < len(samples); first, next = next, next+1 {
		for next < len(samples) && samples[next].Kind != protocol.Keyframe {
			next++
		}
		segment := Segment{
			Samples: samples[first:next], EarlierSamples: samples[max(first-600, 0):first], Audio: format,
			Start: samples[first].Timestamp, End: samples[first].Timestamp + testGOPSize*testFrameInterval,
			AudioAnchor: FindAudioAnchor(samples),
		}
		layout := testenv.Must(segment.LayOut())(t)
		fragment := testenv.Must(mp4.DecodeBox(0, bytes.NewReader(layout.header)))(t).(*mp4.MoofBox)
		for _, track := range fragment.Trafs {
			trackID, ticks, offset := track.Tfhd.TrackID, track.Tfdt.BaseMediaDecodeTime(), uint32(track.Trun.DataOffset)
			if expected, isStarted := endTicks[trackID]; isStarted && ticks != expected {
				t.Fatalf("track %d of the segment at %v starts at tick %d; expected %d", trackID, segment.Start, ticks, expected)
			}
			for _, entry := range track.Trun.Samples {
				if index := slices.Index(layout.DataOffsets, offset); index < 0 {
					match.correctionCount++
				} else if sample := segment.Samples[index]; trackID == audioTrackID {
					match.packets = append(match.packets, playedSample{sample.Timestamp, format.convertToDuration(int64(ticks))})
					match.correctionCount--
				} else {
					played := time.Duration(int64(ticks)+int64(entry.CompositionTimeOffset)) * time.Microsecond
					match.pictures = append(match.pictures, playedSample{sample.Timestamp + sample.PresentationOffset, played})
				}
				ticks, offset = ticks+uint64(entry.Dur), offset+entry.Size
			}
			endTicks[trackID] = ticks
		}
	}
	slices.SortFunc(match.pictures, func(a, b playedSample) int { return cmp.Compare(a.published, b.published) })
	if len(match.pictures) != pictureCount ||
		!slices.IsSortedFunc(match.pictures, func(a, b playedSample) int { return cmp.Compare(a.played, b.played) }) {
		t.Fatalf("%d of %d pictures are presented, or their order has changed", len(match.pictures), pictureCount)
	}
	return match
}

// getMaxSyncError returns the highest distance between a packet and the picture with its published time.
// It skips the packets within exemptDuration of a correction of the track, while the pictures' shift changes.
func (m *playedMatch) getMaxSyncError(exemptDuration time.Duration) (maxError time.Duration) {
	getDelay := func(sample playedSample) time.Duration { return sample.played - sample.published }
	var correctionTimes []time.Duration
	for index, packet := range m.packets[1:] {
		if previous := m.packets[index]; (getDelay(packet) - getDelay(previous)).Abs() > maxSyncError {
			correctionTimes = append(correctionTimes, previous.published, packet.published)
		}
	}
	for _, packet := range m.packets {
		pictureIndex := min(max(int(packet.published/testFrameInterval)-1, 0), len(m.pictures)-1)
		isNear := func(timestamp time.Duration) bool { return (timestamp - packet.published).Abs() < exemptDuration }
		if !slices.ContainsFunc(correctionTimes, isNear) {
			maxError = max(maxError, (getDelay(packet) - getDelay(m.pictures[pictureIndex])).Abs())
		}
	}
	return maxError
}

// requireSync allows long packets the time in which the pictures' shift follows a correction by one packet.
func (m *playedMatch) requireSync(t *testing.T, sound testSound) {
	t.Helper()
	var exemptDuration time.Duration
	if sound.packetDuration > 2*maxSyncError {
		exemptDuration = (shiftSlopeDivisor + 1) * sound.packetDuration
	}
	if maxError := m.getMaxSyncError(exemptDuration); maxError > 35*time.Millisecond {
		t.Errorf("a packet plays %v from its picture", maxError)
	}
}

func TestSegmentsKeepSyncAfterHolesInTheSound(t *testing.T) {
	for name, sound := range testSounds {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			match := playSegments(t, sound, 5*time.Minute, func() time.Duration {
				if random.Int64N(int64(3*time.Second)) < int64(sound.packetDuration) {
					return sound.packetDuration + time.Duration(random.Int64N(int64(5*time.Second)>>random.IntN(8)))
				}
				return sound.packetDuration
			})
			match.requireSync(t, sound)
		})
	}
}

// 1,000 ppm for six minutes are 360 ms, as are 100 ppm for an hour.
func TestSegmentsKeepSyncWithADriftingAudioClock(t *testing.T) {
	const duration = 6 * time.Minute
	for name, sound := range testSounds {
		for _, drift := range []time.Duration{-sound.packetDuration / 1000, sound.packetDuration / 1000} {
			t.Run(name+" "+drift.String(), func(t *testing.T) {
				match := playSegments(t, sound, duration, func() time.Duration { return sound.packetDuration + drift })
				match.requireSync(t, sound)
				if maxCount := 2 * int(duration/1000/sound.packetDuration+1); match.correctionCount > maxCount {
					t.Errorf("%d packets are silent or omitted; expected at most %d", match.correctionCount, maxCount)
				}
			})
		}
	}
}

func TestSegmentsKeepEveryPacketOfASteadyTrack(t *testing.T) {
	for name, sound := range testSounds {
		for _, maxJitter := range []time.Duration{0, 4 * time.Millisecond} {
			t.Run(name+" "+maxJitter.String(), func(t *testing.T) {
				random, jitter := rand.New(rand.NewPCG(1, 2)), time.Duration(0)
				match := playSegments(t, sound, time.Minute, func() time.Duration {
					previous := jitter
					jitter = time.Duration(random.Int64N(int64(2*maxJitter)+1)) - maxJitter
					return sound.packetDuration + jitter - previous
				})
				if maxError := match.getMaxSyncError(0); match.correctionCount > 0 || maxError > maxJitter+100*time.Microsecond {
					t.Errorf("%d packets are silent or omitted, and one plays %v from its picture", match.correctionCount, maxError)
				}
			})
		}
	}
}
