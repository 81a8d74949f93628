// Package media turns a video file or pipe into frames that can be published, and
// writes received frames as IVF or H.264 Annex B files.
package media

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/internal/media/timeline"
	"tuvalo.example/spectator/protocol"
)

const (
	defaultFrameRate = 30
	// maxWarningCount bounds the memory and the log of an input, whose bytes some warnings quote.
	maxWarningCount = 64
	startSkipReason = "input does not start with a keyframe"

	unprovenEndWarning = "the format does not show whether the last frame is complete; " +
		"if the input was cut, viewers see a damaged picture"
)

var errUnprovenEnd = errors.New("the pipe was closed, and the format does not show whether the last frame is complete")

// Frame is one encoded picture or audio packet.
type Frame struct {
	Kind protocol.FrameKind
	// Timestamp is 0 in the first frame, a keyframe, and strictly increases within each track, in whole microseconds.
	Timestamp time.Duration
	// PresentationOffset is the presentation time minus Timestamp, which is the decode time.
	PresentationOffset time.Duration
	// IsDiscontinuous is true if the input's timestamps have restarted or jumped since the previous
	// frame, so that Timestamp may omit the time between the two.
	IsDiscontinuous bool
	// Payload belongs to the receiver.
	Payload []byte
	// Config describes the latest keyframe and the latest audio format. In an audio frame it has only the latter.
	Config protocol.StreamConfig
}

// ReadOptions configures ReadFrames.
type ReadOptions struct {
	// FrameRate replaces the input's timestamps unless it is 0, which also omits the audio.
	FrameRate  float64
	OmitsAudio bool
	// HasThirdLayer declares that the input was encoded as L1T3.
	HasThirdLayer bool
	// MayBeCut is true if the end of the input may be a crash of its writer. A last frame
	// whose end the format does not prove is then skipped.
	MayBeCut bool
	// OnFrame stops the reading by returning an error. The callbacks run one at a time, on any goroutine.
	OnFrame   func(frame Frame) error
	OnWarning func(message string)
}

// ReadFrames passes on the decodable frames of a file or a pipe, in bounded memory, and returns
// nil at its end. It skips to the next keyframe at the start and after damaged data. The tracks
// are interleaved about as the input has them.
func ReadFrames(input io.Reader, options ReadOptions) error {
	return DemuxFrames(func(options container.Options, handle func(container.Packet) error) error {
		return container.ReadPackets(input, options, handle)
	}, options)
}

// DemuxFrames is ReadFrames for the packets of demux.
func DemuxFrames(demux container.Demuxer, options ReadOptions) error {
	if options.FrameRate != 0 && !isValidFrameRate(options.FrameRate) {
		return fmt.Errorf("frame rate %v must be between 1 and %d", options.FrameRate, protocol.MaxFrameRate)
	}
	r := &reader{
		ReadOptions: options, nominalFrameRate: defaultFrameRate, skipReason: startSkipReason, warnings: map[string]bool{},
	}
	err := r.readPackets(demux)
	if !r.hasFailed {
		err = cmp.Or(r.emitPictures(true), err)
	}
	if !r.hasFailed {
		err = cmp.Or(r.emitAudio(true), err)
	}
	switch {
	case err != nil && r.emittedCount > 0:
		return fmt.Errorf("frame %d: %w", r.emittedCount+1, err)
	case err != nil || r.keyframeCount > 0:
		r.reportSkippedFrames()
		return err
	case r.skippedCount > 0:
		return newNoKeyframeError(r.skipReason, r.skippedCount)
	}
	return errors.New("input contains no frames of video")
}

func isValidFrameRate(frameRate float64) bool {
	return 1 <= frameRate && frameRate <= protocol.MaxFrameRate
}

type reader struct {
	ReadOptions
	// mutex is held by the demuxer's callbacks and by holdTimer, which runs while the demuxer waits for input.
	mutex     sync.Mutex
	holdTimer *time.Timer
	timerErr  error
	warnings  map[string]bool
	// totalWait is the time spent waiting for the input since its first packet, and readStart the start of
	// the current wait. The time in OnFrame is omitted, so that a file that is sent in real time is not live.
	totalWait time.Duration
	readStart time.Time
	// audioDuration is that of all audio packets that were read.
	audioDuration time.Duration

	// These fields describe the pictures that were parsed.
	codec                     codec.Name
	parser                    codec.Parser
	config                    protocol.StreamConfig
	audioConfig               protocol.AudioConfig
	nominalFrameRate          float64 // for frames without a timestamp
	frameCount, keyframeCount int
	// skipReason says why frames are skipped until the next keyframe, or is empty.
	skipReason          string
	skippedCount        int
	followsOmittedFrame bool
	layers              layerClassifier

	// pending has the pictures that wait for their times, in decode order.
	pending      []*picture
	pendingBytes int
	pendingAudio []Frame
	currentGOP   *gopTimes
	reorder      reorderBuffer
	// submitted has the pictures in the timeline, and submittedSeconds is the latest timestamp that it got.
	submitted              []*picture
	submittedSeconds       float64
	timeline               timeline.Timeline
	mappedCount            int
	latestPresentationTime time.Duration
	decodeClock            decodeClock

	// These fields describe the pictures that have their times.
	emittedCount    int
	limiter         RateLimiter
	gops            gopMonitor
	isDiscontinuous bool // for the next Frame
	hasFailed       bool // no later picture may be passed on
}

func (r *reader) handleVideo(packet container.Packet) error {
	if packet.Codec != r.codec && packet.Codec != "" {
		r.codec, r.parser = packet.Codec, codec.NewParser(packet.Codec)
		r.skipReason = cmp.Or(r.skipReason, "the codec changes")
	}
	var frame codec.Frame
	err := packet.Damage
	if packet.IsEndUnproven && r.MayBeCut {
		err = errUnprovenEnd
	}
	if err == nil && len(packet.Data) > 0 {
		frame, err = r.parser.ParseFrame(packet.Data)
	}
	if err == nil && r.skipReason == "" && !r.followsOmittedFrame && !packet.IsOmitted {
		err = r.reorder.checkPicture(&frame)
	}
	switch {
	case packet.IsOmitted: // it was parsed for its parameter sets
		r.followsOmittedFrame = r.followsOmittedFrame || frame.Kind != protocol.T1
		return nil
	// After a whole GOP without it, an unsupported feature is taken for damage until it recurs.
	case errors.Is(err, codec.ErrUnsupported) && (r.keyframeCount < 2 || r.skipReason == err.Error()):
		return err
	case errors.Is(err, codec.ErrUnknownParameterSet) && r.skipReason != "":
		frame.Kind = protocol.T0 // skipReason already names the cause
	case err != nil:
		r.skipReason, frame.Kind = err.Error(), protocol.T0
		if len(packet.Data) == 0 {
			return nil
		}
	case frame.Payload == nil:
		return nil
	case len(frame.Payload) > protocol.MaxFrameSize:
		return container.ErrFrameTooLarge
	}
	if r.followsOmittedFrame && frame.Kind != protocol.Keyframe {
		r.skipReason = container.ErrEditStart.Error()
	}
	r.followsOmittedFrame = false
	if frame.Kind == protocol.Keyframe {
		if err := r.startGOP(frame.Sequence, packet.Track); err != nil {
			return err
		}
	}
	if r.HasThirdLayer {
		if frame.Kind = r.layers.classifyFrame(&frame); r.layers.lacksMiddleLayer {
			r.warnOnce(noMiddleLayerWarning)
		}
	}
	r.frameCount++
	if r.skipReason != "" {
		r.skippedCount++
	} else if packet.IsEndUnproven {
		r.warnOnce(unprovenEndWarning)
	}
	return r.addPicture(&picture{Frame: frame, config: r.config, skipReason: r.skipReason, input: packet.Input})
}

func (r *reader) startGOP(sequence codec.Sequence, track container.Track) error {
	r.reportSkippedFrames()
	r.keyframeCount, r.skipReason, r.skippedCount = r.keyframeCount+1, "", 0
	if isValidFrameRate(sequence.FrameRate) {
		r.nominalFrameRate = sequence.FrameRate
	}
	r.config = protocol.StreamConfig{
		Codec: sequence.Codec, Width: sequence.Width, Height: sequence.Height,
		ColorSpace: codec.ResolveColorSpace(sequence.Color, track.Color), Display: track.Display, Audio: r.audioConfig,
	}
	if r.HasThirdLayer {
		r.config.LayerCount = protocol.MaxLayerCount
	}
	if aspect := track.Display.PixelAspect; aspect[0] == aspect[1] && !sequence.IsAnamorphic {
		r.config.Display.PixelAspect = [2]uint16{} // it would change nothing
	}
	return r.config.Validate()
}

func (r *reader) reportSkippedFrames() {
	if r.skippedCount > 0 {
		firstSkipped := r.frameCount - r.skippedCount + 1
		r.OnWarning(fmt.Sprintf("skipped frames %d to %d, which cannot be decoded: %s",
			firstSkipped, r.frameCount, r.skipReason))
	} else if r.skipReason != "" && r.skipReason != startSkipReason {
		r.OnWarning(fmt.Sprintf("after frame %d: %s", r.frameCount, r.skipReason))
	}
}

func (r *reader) warnOnce(message string) {
	if r.warnings[message] || len(r.warnings) > maxWarningCount {
		return
	}
	if len(r.warnings) == maxWarningCount {
		message = fmt.Sprintf("the input has caused %d different warnings, and further ones are omitted", maxWarningCount)
	}
	r.warnings[message] = true
	r.OnWarning(message)
}
