// Package synthetic stands in for a game's encoder. It emits valid Constrained
// Baseline H.264 (Annex B) with two or three temporal layers: racers circling an arena,
// tagged in an SEI message and padded to realistic sizes. It can add an Opus track.
// journal/decisions/synthetic-encoder.md explains the design.
package synthetic

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/protocol"
)

// Frame rate and limits of Config.
const (
	FrameRate      = 30
	MinBitrateKbps = 150
	MaxBitrateKbps = 8000

	minKeyframeInterval  = 100 * time.Millisecond
	maxKeyframeInterval  = time.Hour
	maxKeyframeSizeRatio = 100
	maxFrameSizeCV       = 2
	// stillBitratePercent of its target is what an encoder emits for a still picture.
	stillBitratePercent = 6
)

// Config describes one stream. Equal configurations yield equal streams.
type Config struct {
	Match       string
	Seed        uint64
	BitrateKbps int
	// MinBitrateKbps is that of protocol.StreamConfig.
	MinBitrateKbps int
	// KeyframeInterval is the period of keyframes. Extra keyframes do not shift it.
	KeyframeInterval time.Duration
	// KeyframeSizeRatio is a keyframe's size over the mean frame size. A keyframe is
	// never smaller than its picture (about 1.5 kB in the smallest arena).
	KeyframeSizeRatio float64
	// FrameSizeCV is the coefficient of variation of the sizes of each frame kind.
	FrameSizeCV float64
	// AudioKbps is the bitrate of an audio track, or 0 for none.
	AudioKbps int
	// HasThirdLayer replaces the pattern T0, T1 with T0, T2, T1, T2.
	HasThirdLayer bool
}

// DefaultConfig returns the configuration of a typical match.
func DefaultConfig(match string) Config {
	return Config{
		Match: match, BitrateKbps: 2500, KeyframeInterval: 2 * time.Second, KeyframeSizeRatio: 8, FrameSizeCV: 0.3,
	}
}

func (c *Config) validate() error {
	isBetween := func(value, low, high float64) bool { return low <= value && value <= high } // false for NaN
	switch {
	case c.BitrateKbps < MinBitrateKbps || c.BitrateKbps > MaxBitrateKbps:
		return fmt.Errorf("bitrate %d kbit/s must be between %d and %d", c.BitrateKbps, MinBitrateKbps, MaxBitrateKbps)
	case c.MinBitrateKbps != 0 && (c.MinBitrateKbps < MinBitrateKbps || c.MinBitrateKbps > c.BitrateKbps):
		return fmt.Errorf("minimum bitrate %d kbit/s must be between %d and the bitrate %d", c.MinBitrateKbps, MinBitrateKbps, c.BitrateKbps)
	case c.KeyframeInterval < minKeyframeInterval || c.KeyframeInterval > maxKeyframeInterval:
		return fmt.Errorf("keyframe interval %v must be between %v and %v",
			c.KeyframeInterval, minKeyframeInterval, maxKeyframeInterval)
	case !isBetween(c.KeyframeSizeRatio, 1, maxKeyframeSizeRatio):
		return fmt.Errorf("keyframe size ratio %v must be between 1 and %d", c.KeyframeSizeRatio, maxKeyframeSizeRatio)
	case !isBetween(c.FrameSizeCV, 0, maxFrameSizeCV):
		return fmt.Errorf("frame size CV %v must be between 0 and %d", c.FrameSizeCV, maxFrameSizeCV)
	case c.AudioKbps != 0 && (c.AudioKbps < MinAudioKbps || c.AudioKbps > MaxAudioKbps):
		return fmt.Errorf("audio bitrate %d kbit/s must be 0 or between %d and %d", c.AudioKbps, MinAudioKbps, MaxAudioKbps)
	}
	return nil
}

// GetFrameTime returns the time from an epoch's first frame to the picture with the
// zero-based index, in whole microseconds.
func GetFrameTime(index int) time.Duration {
	return (time.Duration(index) * time.Second / FrameRate).Truncate(time.Microsecond)
}

// Frame is the result of Encode.
type Frame struct {
	Tag
	// Elapsed is Timestamp without the epoch's timestamp base.
	Elapsed time.Duration
	// ExtraKeyframe is true for a keyframe that only RequestKeyframe caused.
	ExtraKeyframe bool
	// Payload is one access unit or Opus packet. The next Encode overwrites it.
	Payload []byte
}

// Encoder produces one stream. Encode, GetNextFrameTime and StartEpoch belong to one
// goroutine; the other methods are safe for concurrent use.
type Encoder struct {
	config        Config
	gopLength     int
	scene         scene
	parameterSets []byte

	bitrateKbps       atomic.Int64
	keyframeRequested atomic.Bool
	isStill           atomic.Bool

	random        *rand.Rand
	sizes         sizeModel
	slices        sliceEncoder
	timestampBase time.Duration
	matchHash     uint64
	previousID    protocol.FrameID
	cursor        protocol.Cursor // after the latest picture
	// pattern has the kinds from one base frame to the next, and patternIndex is that of the latest picture.
	pattern      []protocol.FrameKind
	patternIndex int
	deltaBuffers frameBuffers
	audioPayload []byte
	// These count from the start of the epoch.
	pictureCount, audioFrameCount int
}

// frameBuffers is the memory in which one frame is built.
type frameBuffers struct {
	writer        nal.Writer
	unit, payload []byte
}

// keyframeBuffers is shared, so that an encoder retains only what its delta frames need.
var keyframeBuffers = sync.Pool{New: func() any { return new(frameBuffers) }}

// selectBuffers releases the previous frame's buffers and returns those of the next.
func (e *Encoder) selectBuffers(kind protocol.FrameKind) *frameBuffers {
	if previous := e.slices.frameBuffers; previous != nil && previous != &e.deltaBuffers {
		keyframeBuffers.Put(previous)
	}
	if kind == protocol.Keyframe {
		return keyframeBuffers.Get().(*frameBuffers)
	}
	return &e.deltaBuffers
}

// NewEncoder returns an Encoder in epoch 1. The picture is 1280x720, 640x368 or
// 320x192, whichever is the largest that the keyframe size allows.
func NewEncoder(config Config) (*Encoder, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	matchHash := HashMatch(config.Match)
	e := &Encoder{
		config:    config,
		gopLength: int((config.KeyframeInterval*FrameRate + time.Second/2) / time.Second),
		random:    rand.New(rand.NewPCG(config.Seed, matchHash)),
		matchHash: matchHash,
	}
	layers := twoLayers
	if config.HasThirdLayer {
		layers = threeLayers
	}
	e.sizes = newSizeModel(layers, e.gopLength, config.KeyframeSizeRatio, config.FrameSizeCV)
	e.scene = newScene(selectArena(e.sizes.getPictureBudget(config.BitrateKbps)), e.random)
	// Racers move equally far between two base frames, because the arena bounds a motion vector.
	e.pattern, e.scene.speed = layers.pattern, 2/float64(len(layers.pattern))
	e.parameterSets = encodeParameterSets(e.scene.columnCount, e.scene.rowCount, config.HasThirdLayer)
	e.slices.hasThirdLayer = config.HasThirdLayer
	e.SetBitrate(config.BitrateKbps)
	e.StartEpoch(1, 0)
	return e, nil
}

// StreamConfig returns the configuration to publish with. Its Epoch is 0.
func (e *Encoder) StreamConfig() protocol.StreamConfig {
	size := e.scene.getBounds().Size()
	config := protocol.StreamConfig{
		Codec:                  codecString,
		Width:                  size.X,
		Height:                 size.Y,
		BitrateKbps:            e.config.BitrateKbps,
		MinBitrateKbps:         e.config.MinBitrateKbps,
		KeyframeIntervalMillis: int(GetFrameTime(e.gopLength).Milliseconds()),
		Audio:                  e.getAudioConfig(),
	}
	if e.config.HasThirdLayer {
		config.LayerCount = protocol.MaxLayerCount
	}
	return config
}

// StartEpoch makes the next frame a keyframe with sequence 1 and timestamp timestampBase.
func (e *Encoder) StartEpoch(epoch uint32, timestampBase time.Duration) {
	e.previousID, e.timestampBase = protocol.FrameID{Epoch: epoch}, timestampBase
	e.pictureCount, e.audioFrameCount = 0, 0
}

// SetBitrate sets the bitrate of later frames, clamped to the legal range.
func (e *Encoder) SetBitrate(kbps int) {
	e.bitrateKbps.Store(int64(max(MinBitrateKbps, min(kbps, MaxBitrateKbps))))
}

// SetStill gives later frames the sizes of a still picture, or normal sizes again.
func (e *Encoder) SetStill(isStill bool) { e.isStill.Store(isStill) }

func (e *Encoder) getOutputKbps() int {
	if e.isStill.Load() {
		return int(e.bitrateKbps.Load()) * stillBitratePercent / 100
	}
	return int(e.bitrateKbps.Load())
}

// RequestKeyframe makes the next picture a keyframe. The encoder applies no rate
// limit, and later frames do not compensate for the added bytes.
func (e *Encoder) RequestKeyframe() { e.keyframeRequested.Store(true) }

// GetNextFrameTime returns the Elapsed of the frame that Encode returns next.
func (e *Encoder) GetNextFrameTime() time.Duration {
	if e.isAudioNext() {
		return e.getNextAudioTime()
	}
	return GetFrameTime(e.pictureCount)
}

// Encode returns the next frame of either track, in the order of their timestamps. captureTime, on
// any clock, is stored in the tag.
func (e *Encoder) Encode(captureTime time.Duration) Frame {
	e.previousID.Sequence++
	frame := Frame{Tag: Tag{MatchHash: e.matchHash}, Elapsed: e.GetNextFrameTime()}
	frame.FrameID, frame.Timestamp, frame.CaptureTime = e.previousID, e.timestampBase+frame.Elapsed, captureTime
	if e.isAudioNext() {
		e.encodeAudio(&frame)
	} else {
		e.encodePicture(&frame)
	}
	return frame
}

// ReserveFrameID returns the next identifier, for a frame of another source.
func (e *Encoder) ReserveFrameID() protocol.FrameID {
	e.previousID.Sequence++
	return e.previousID
}

func (e *Encoder) encodePicture(frame *Frame) {
	index := e.pictureCount
	periodic := index%e.gopLength == 0
	e.patternIndex = (e.patternIndex + 1) % len(e.pattern)
	if frame.Kind = e.pattern[e.patternIndex]; e.keyframeRequested.Swap(false) || periodic {
		frame.Kind, frame.ExtraKeyframe, e.patternIndex = protocol.Keyframe, !periodic, 0
	}
	frame.Reference = e.cursor.GetReference(frame.Kind)
	e.slices.frameBuffers = e.selectBuffers(frame.Kind)
	payload := e.slices.payload[:0]
	if frame.Kind == protocol.Keyframe {
		payload = append(payload, e.parameterSets...)
	}
	slice := e.slices.encodeSlice(&e.scene, frame.Kind, index)
	size := e.sizes.drawSize(e.random, frame.Kind, e.getOutputKbps())
	payload = appendTag(payload, &frame.Tag)
	payload = appendPadding(payload, size-len(payload)-len(slice), e.random)
	payload = append(payload, slice...)
	e.sizes.recordSize(len(payload))

	e.pictureCount, e.slices.payload, frame.Payload = index+1, payload, payload
	e.cursor.Advance(&frame.FrameHeader)
}
