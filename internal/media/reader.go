// Package media turns a video file or pipe into frames that can be published, and
// writes received frames as IVF or H.264 Annex B files.
package media

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/protocol"
)

const (
	// slowJoinInterval is the keyframe interval above which joins wait noticeably. The
	// margin admits 60 frames at 29.97 frames per second.
	slowJoinInterval = protocol.MaxFrameAge + 100*time.Millisecond
	// maxSkippedDuration is how much video may be skipped in search of a keyframe.
	maxSkippedDuration = time.Minute

	startSkipReason = "input does not start with a keyframe"

	keyframeAdvice = "encode a keyframe at least every 2s (ffmpeg -g 60 at 30 fps; in OBS, Keyframe Interval 2 s)"
	recoveryAdvice = "turn off intra refresh and open GOPs (ffmpeg -x264-params intra-refresh=0:open-gop=0)"
)

var errNotJoinable = fmt.Errorf("%w: the H.264 stream has recovery points in place of keyframes (IDR), "+
	"and browsers cannot join at those; %s", codec.ErrUnsupported, recoveryAdvice)

// Frame is one encoded picture.
type Frame struct {
	// Kind is T1 only if no later picture depends on the frame.
	Kind protocol.FrameKind
	// Timestamp starts at 0 and strictly increases, in whole microseconds.
	Timestamp time.Duration
	// IsDiscontinuous is true if the input's timestamps have restarted or jumped since the previous
	// frame, so that Timestamp omits the time between the two.
	IsDiscontinuous bool
	// Payload belongs to the receiver.
	Payload []byte
	// Config describes the latest keyframe.
	Config protocol.StreamConfig
}

// ReadOptions configures ReadFrames.
type ReadOptions struct {
	// FrameRate replaces the input's timestamps unless it is 0.
	FrameRate float64
	// OnFrame stops the reading by returning an error.
	OnFrame   func(frame Frame) error
	OnWarning func(message string)
}

// ReadFrames passes on the decodable frames of a file or a pipe, in bounded memory, and returns
// nil at its end. It skips to the next keyframe at the start and after damaged data.
func ReadFrames(input io.Reader, options ReadOptions) error {
	if options.FrameRate != 0 && !isValidFrameRate(options.FrameRate) {
		return fmt.Errorf("frame rate %v must be between 1 and %d", options.FrameRate, protocol.MaxFrameRate)
	}
	r := &reader{
		ReadOptions: options, timeline: timeline{interval: 1.0 / defaultFrameRate}, nominalFrameRate: defaultFrameRate,
		skipReason: startSkipReason, warnings: map[string]bool{},
	}
	r.filter = spikeFilter{handlePacket: r.handlePacket, readStart: time.Now()}
	err := container.ReadPackets(input, r.filter.addPacket, r.warnOnce)
	err = cmp.Or(r.filter.forwardPending(true), err)
	switch {
	case err != nil && r.frameCount > 0:
		return fmt.Errorf("frame %d: %w", r.frameCount+1, err)
	case err != nil || r.keyframeCount > 0:
		r.reportSkippedFrames()
		return err
	case r.skippedCount > 0:
		return r.newNoKeyframeError()
	}
	return errors.New("input contains no frames of video")
}

func isValidFrameRate(frameRate float64) bool {
	return 1 <= frameRate && frameRate <= protocol.MaxFrameRate
}

type reader struct {
	ReadOptions
	codec            codec.Name
	parser           codec.Parser
	config           protocol.StreamConfig
	filter           spikeFilter
	timeline         timeline
	limiter          RateLimiter
	nominalFrameRate float64 // for frames without a timestamp
	warnings         map[string]bool

	frameCount, keyframeCount, recoveryPointCount int // the last since the latest keyframe
	firstTimestamp, keyframeTimestamp             time.Duration

	// skipReason says why frames are skipped until the next keyframe, or is empty.
	skipReason          string
	skippedCount        int
	followsOmittedFrame bool
	isDiscontinuous     bool // for the next Frame
}

func (r *reader) handlePacket(packet container.Packet) error {
	if packet.Codec != r.codec && packet.Codec != "" {
		r.codec, r.parser = packet.Codec, codec.NewParser(packet.Codec)
		r.skipReason = cmp.Or(r.skipReason, "the codec changes")
	}
	var frame codec.Frame
	err := packet.Damage
	if err == nil && len(packet.Data) > 0 {
		frame, err = r.parser.ParseFrame(packet.Data)
	}
	switch {
	case packet.IsOmitted: // it was parsed for its parameter sets
		r.followsOmittedFrame = true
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
	timestamp := r.assignTimestamp(&packet, &frame)
	r.isDiscontinuous = r.isDiscontinuous || r.timeline.isDiscontinuous
	if err := cmp.Or(r.checkRates(timestamp, &frame), r.checkJoinability(timestamp, &frame)); err != nil {
		return err
	}
	if frame.Kind == protocol.Keyframe {
		if err := r.startGOP(timestamp, frame.Sequence, packet.Track); err != nil {
			return err
		}
	}
	r.frameCount++
	if r.skipReason != "" {
		r.skippedCount++
		return nil
	}
	isDiscontinuous := r.isDiscontinuous
	r.isDiscontinuous = false
	return r.OnFrame(Frame{
		Kind: frame.Kind, Timestamp: timestamp - r.firstTimestamp, Payload: frame.Payload, Config: r.config,
		IsDiscontinuous: isDiscontinuous,
	})
}

func (r *reader) assignTimestamp(packet *container.Packet, frame *codec.Frame) time.Duration {
	switch {
	case frame.IsHidden: // encoders give it the timestamp of a neighbor
		return r.timeline.advance(0)
	case r.FrameRate == 0 && packet.HasTimestamp:
		return r.timeline.mapTimestamp(packet.Seconds, packet.TimeBase, r.filter.isReturn, r.filter.arrivalInterval.Seconds(), r.filter.totalWait.Seconds())
	}
	return r.timeline.advance(1 / cmp.Or(r.FrameRate, r.nominalFrameRate))
}

func (r *reader) checkRates(timestamp time.Duration, frame *codec.Frame) error {
	if r.limiter.ReserveFrame(timestamp, len(frame.Payload)) > 0 {
		return fmt.Errorf("%w: the video exceeds %d frames per second or %d kbit/s; "+
			"lower them (ffmpeg -r 60 -maxrate 16M -bufsize 16M), "+
			"or correct its timestamps with --frame-rate",
			codec.ErrUnsupported, protocol.MaxFrameRate, protocol.MaxBitrateKbps)
	}
	return nil
}

// checkJoinability refuses a stream that offers no keyframe after its first, and warns of rare ones.
func (r *reader) checkJoinability(timestamp time.Duration, frame *codec.Frame) error {
	isDelta, interval := frame.Kind != protocol.Keyframe, timestamp-r.keyframeTimestamp
	if isDelta && frame.IsRecoveryPoint {
		r.recoveryPointCount++
	}
	switch {
	case interval <= slowJoinInterval:
	case isDelta && r.recoveryPointCount >= 2 && r.keyframeCount < 2:
		return errNotJoinable
	case isDelta && r.skipReason != "" && interval > maxSkippedDuration:
		return r.newNoKeyframeError()
	case r.recoveryPointCount > 0:
		r.warnOnce("joins are slow, because a new viewer waits for a keyframe (IDR) " +
			"and cannot use a recovery point; " + recoveryAdvice)
	case r.skipReason == "" || r.keyframeCount == 0:
		r.warnOnce("joins are slow, because the keyframe interval (GOP) exceeds 2s " +
			"and a new viewer waits for the next keyframe; " + keyframeAdvice)
	}
	return nil
}

func (r *reader) startGOP(timestamp time.Duration, sequence codec.Sequence, track container.Track) error {
	r.reportSkippedFrames()
	r.keyframeCount++
	if r.keyframeCount == 1 {
		r.firstTimestamp = timestamp
	}
	r.keyframeTimestamp, r.recoveryPointCount, r.skipReason, r.skippedCount = timestamp, 0, "", 0
	if isValidFrameRate(sequence.FrameRate) {
		r.nominalFrameRate = sequence.FrameRate
	}
	r.config = protocol.StreamConfig{
		Codec: sequence.Codec, Width: sequence.Width, Height: sequence.Height,
		ColorSpace: codec.ResolveColorSpace(sequence.Color, track.Color), Display: track.Display,
	}
	if aspect := track.Display.PixelAspect; aspect[0] == aspect[1] && !sequence.IsAnamorphic {
		r.config.Display.PixelAspect = [2]uint16{} // it would change nothing
	}
	return r.config.Validate()
}

func (r *reader) newNoKeyframeError() error {
	return fmt.Errorf("%s, and none of %d frames is a usable keyframe; %s",
		r.skipReason, r.skippedCount, keyframeAdvice)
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
	if !r.warnings[message] {
		r.warnings[message] = true
		r.OnWarning(message)
	}
}
