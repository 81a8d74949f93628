package synthetic

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func newTestEncoder(t testing.TB, modify func(*Config)) *Encoder {
	t.Helper()
	config := DefaultConfig("test")
	modify(&config)
	encoder, err := NewEncoder(config)
	if err != nil {
		t.Fatal(err)
	}
	return encoder
}

// findWrongPictures decodes the frames that keep accepts, and returns the
// sequences whose pictures differ from RenderPicture.
func findWrongPictures(t *testing.T, encoder *Encoder, frameCount int, keep func(*Frame) bool) (wrong []uint32) {
	t.Helper()
	var stream []byte
	var sequences []uint32
	for range frameCount {
		if frame := encoder.Encode(0); keep(&frame) {
			stream, sequences = append(stream, frame.Payload...), append(sequences, frame.Sequence)
		}
	}
	hashes := mediatest.DecodePictures(t, stream)
	if len(hashes) != len(sequences) {
		t.Fatalf("decoded %d pictures, expected %d", len(hashes), len(sequences))
	}
	for index, sequence := range sequences {
		if hashes[index] != mediatest.HashPicture(encoder.RenderPicture(sequence)) {
			wrong = append(wrong, sequence)
		}
	}
	return wrong
}

func TestPicturesAreExact(t *testing.T) {
	testenv.RequireLongTests(t)
	// The longer runs cover whole laps and the wraparound of frame_num.
	for bitrateKbps, frameCount := range map[int]int{150: 2000, 600: 700, 2500: 160} {
		for _, maxKind := range []protocol.FrameKind{protocol.Keyframe, protocol.T0, protocol.T1} {
			t.Run(fmt.Sprint(bitrateKbps, "/", maxKind), func(t *testing.T) {
				t.Parallel()
				encoder := newTestEncoder(t, func(c *Config) { c.BitrateKbps, c.KeyframeInterval = bitrateKbps, 22*time.Second })
				wrong := findWrongPictures(t, encoder, frameCount, func(frame *Frame) bool {
					if frame.Sequence == 7 || frame.Sequence == 41 {
						encoder.RequestKeyframe()
					}
					return frame.Kind <= maxKind
				})
				if len(wrong) > 0 {
					t.Errorf("%d wrong pictures, from sequence %d", len(wrong), wrong[0])
				}
			})
		}
	}
}

func TestEveryDecodableSubsetOfThreeLayersIsExact(t *testing.T) {
	testenv.RequireLongTests(t)
	// The longer run covers a whole lap and the wraparound of frame_num.
	for bitrateKbps, frameCount := range map[int]int{150: 2000, 2500: 100} {
		encoder := newTestEncoder(t, func(c *Config) {
			c.BitrateKbps, c.KeyframeInterval, c.HasThirdLayer = bitrateKbps, 22*time.Second, true
		})
		random, cursor := rand.New(rand.NewPCG(1, 2)), protocol.Cursor{}
		wrong := findWrongPictures(t, encoder, frameCount, func(frame *Frame) bool {
			if frame.Sequence == 7 || frame.Sequence == 41 {
				encoder.RequestKeyframe()
			}
			isKept := frame.Kind.IsBase() || cursor.CanDecode(&frame.FrameHeader) && random.IntN(3) > 0
			if isKept {
				cursor.Advance(&frame.FrameHeader)
			}
			return isKept
		})
		if len(wrong) > 0 {
			t.Errorf("%d kbit/s: %d wrong pictures, from sequence %d", bitrateKbps, len(wrong), wrong[0])
		}
	}
}

func TestThreeLayersShareTheBytes(t *testing.T) {
	encoder := newTestEncoder(t, func(c *Config) { c.HasThirdLayer = true })
	const frameCount = 120 * FrameRate
	var shares [protocol.T2 + 1]float64
	for range frameCount {
		frame := encoder.Encode(0)
		shares[max(frame.Kind, protocol.T0)] += float64(len(frame.Payload)) / frameCount / getMeanFrameSize(encoder.config.BitrateKbps)
	}
	for kind, expected := range [...]float64{protocol.T0: 0.4, protocol.T1: 0.2, protocol.T2: 0.4} {
		if math.Abs(shares[kind]-expected) > 0.015 {
			t.Errorf("%v has %.3f of the bitrate; expected %v", protocol.FrameKind(kind), shares[kind], expected)
		}
	}
}

func TestDroppedT0CorruptsRestOfGOP(t *testing.T) {
	for dropped := uint32(3); dropped < 60; dropped += 8 {
		encoder := newTestEncoder(t, func(c *Config) { c.BitrateKbps = 150 })
		wrong := findWrongPictures(t, encoder, 70, func(frame *Frame) bool { return frame.Sequence != dropped })
		if len(wrong) != int(60-dropped) || wrong[0] != dropped+1 {
			t.Errorf("without frame %d the wrong pictures are %v, expected %d to 60", dropped, wrong, dropped+1)
		}
	}
}

// The pixel tests sample some racer positions. This one covers all of them.
func TestMotionCompensationReadsOnlyTrack(t *testing.T) {
	for _, entry := range arenas {
		arena := entry.getArena()
		for index, previous := range arena.path {
			for step := range int(maxRacerStep) + 1 {
				position := arena.path[(index+step)%len(arena.path)]
				if vector := previous.Sub(position); max(vector.X, -vector.X, vector.Y, -vector.Y) > tileSize {
					t.Fatalf("vector %v exceeds one tile", vector)
				}
				for tile := range iteratePoints(arena.getRacerTiles(previous).Union(arena.getRacerTiles(position)).Inset(-1)) {
					if arena.tiles[tile.Y*arena.columnCount+tile.X] != trackColor || tile.In(arena.getTextTiles(clockLength, arena.clockRow)) {
						t.Fatalf("arena %v: tile %v beside position %v is not track", arena.getBounds(), tile, position)
					}
				}
			}
		}
	}
}

func TestArenaKeyframeSizes(t *testing.T) {
	for _, entry := range arenas {
		scene := newScene(entry.getArena(), newTestEncoder(t, func(*Config) {}).random)
		encoder := sliceEncoder{frameBuffers: new(frameBuffers)}
		largest := 0
		for index := range 300 {
			largest = max(largest, len(encoder.encodeSlice(&scene, protocol.Keyframe, index)))
		}
		if largest > entry.keyframeSize || largest < entry.keyframeSize*8/10 {
			t.Errorf("arena %v: largest keyframe has %d bytes, expected just under %d", scene.getBounds(), largest, entry.keyframeSize)
		}
	}
}

func checkNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual/expected-1) > tolerance {
		t.Errorf("%s is %.3f, expected %.3f within %.0f%%", name, actual, expected, 100*tolerance)
	}
}

func TestFrameSizes(t *testing.T) {
	const seconds = 400
	for _, rates := range [][2]int{{150, 150}, {250, 250}, {2500, 2500}, {2500, 1200}, {8000, 8000}} {
		t.Run(fmt.Sprint(rates), func(t *testing.T) {
			encoder := newTestEncoder(t, func(c *Config) { c.BitrateKbps = rates[0] })
			encoder.SetBitrate(rates[1])
			var counts, sums, squares [3]float64
			for range seconds * FrameRate {
				frame := encoder.Encode(0)
				size := float64(len(frame.Payload))
				counts[frame.Kind]++
				sums[frame.Kind] += size
				squares[frame.Kind] += size * size
			}
			getMean := func(kind protocol.FrameKind) float64 { return sums[kind] / counts[kind] }
			checkNear(t, "bitrate", (sums[0]+sums[1]+sums[2])*8/1000/seconds, float64(rates[1]), 0.01)
			checkNear(t, "keyframe ratio", getMean(protocol.Keyframe)/getMeanFrameSize(rates[1]), 8, 0.07)
			checkNear(t, "T0 over T1", getMean(protocol.T0)/getMean(protocol.T1), 1.5, 0.03)
			variance := squares[protocol.T0]/counts[protocol.T0] - getMean(protocol.T0)*getMean(protocol.T0)
			checkNear(t, "CV of T0", math.Sqrt(variance)/getMean(protocol.T0), 0.3, 0.07)
		})
	}
}

func TestStructureAndTags(t *testing.T) {
	encoder := newTestEncoder(t, func(c *Config) { c.KeyframeInterval = 200 * time.Millisecond })
	encoder.StartEpoch(3, time.Minute)
	var structure []string
	for index := range 9 {
		if index == 3 || index == 6 {
			encoder.RequestKeyframe()
		}
		frame := encoder.Encode(time.Duration(index - 2))
		tag, err := ParseTag(frame.Payload[:TagPrefixSize])
		if err != nil || tag != frame.Tag || tag.MatchHash != HashMatch("test") || tag.Epoch != 3 ||
			tag.Timestamp != time.Minute+GetFrameTime(index) || tag.CaptureTime != time.Duration(index-2) {
			t.Fatalf("frame %+v has tag %+v, error %v", frame.Tag, tag, err)
		}
		if frame.ExtraKeyframe != (index == 3) {
			t.Errorf("frame %d has ExtraKeyframe %v", frame.Sequence, frame.ExtraKeyframe)
		}
		structure = append(structure, fmt.Sprintf("%d:%v>%d", tag.Sequence, tag.Kind, tag.Reference))
	}
	const expected = "1:keyframe>0 2:T1>1 3:T0>1 4:keyframe>0 5:T1>4 6:T0>4 7:keyframe>0 8:T1>7 9:T0>7"
	if actual := strings.Join(structure, " "); actual != expected {
		t.Errorf("structure is %s, expected %s", actual, expected)
	}
}

func TestSeedDeterminesStream(t *testing.T) {
	encodeFirstFrame := func(seed uint64) []byte {
		return newTestEncoder(t, func(c *Config) { c.Seed = seed }).Encode(0).Payload
	}
	if first := encodeFirstFrame(1); !bytes.Equal(first, encodeFirstFrame(1)) || bytes.Equal(first, encodeFirstFrame(2)) {
		t.Error("payloads must be equal exactly when seeds are")
	}
}

func TestInvalidConfig(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"bitrate 149":          func(c *Config) { c.BitrateKbps = 149 },
		"keyframe interval 0s": func(c *Config) { c.KeyframeInterval = 0 },
		"ratio NaN":            func(c *Config) { c.KeyframeSizeRatio = math.NaN() },
		"CV -1":                func(c *Config) { c.FrameSizeCV = -1 },
	} {
		config := DefaultConfig("test")
		modify(&config)
		if _, err := NewEncoder(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func FuzzParseTag(f *testing.F) {
	f.Add(appendTag(nil, &Tag{}))
	f.Add(newTestEncoder(f, func(*Config) {}).Encode(1).Payload[:TagPrefixSize])
	f.Fuzz(func(t *testing.T, payload []byte) {
		tag, err := ParseTag(payload)
		if err != nil {
			return
		}
		if parsed, err := ParseTag(appendTag(nil, &tag)); err != nil || parsed != tag {
			t.Errorf("tag %+v became %+v, error %v", tag, parsed, err)
		}
	})
}

// BenchmarkEncode runs 2,000 staggered encoders in turn. Use -benchtime 600000x for whole GOPs.
func BenchmarkEncode(b *testing.B) {
	encoders := make([]*Encoder, 2000)
	for index := range encoders {
		encoders[index] = newTestEncoder(b, func(c *Config) { c.Seed = uint64(index) })
		for range index % 60 {
			encoders[index].Encode(0)
		}
	}
	for index := 0; b.Loop(); index++ {
		encoders[index%len(encoders)].Encode(0)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	runtime.KeepAlive(encoders)
}
