package scheduler

import (
	"cmp"
	"flag"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/testing/bench/optimum"
	"tuvalo.example/spectator/internal/testing/framepattern"
	"tuvalo.example/spectator/protocol"
)

const (
	millisecond = time.Millisecond
	// upstreamDelay is a frame's age when it enters a simulated relay's ring.
	upstreamDelay = 5 * millisecond
	// stillFrameSize is the size in bytes of a frame of a still picture.
	stillFrameSize     = 30
	audioFrameInterval = 20 * millisecond
)

var (
	defaultAudioKbps  = flag.Int("audio-kbps", 0, "add an audio track to every simulated stream")
	defaultThirdLayer = flag.Bool("third-layer", false, "give every simulated stream three temporal layers")
	defaultBFrames    = flag.Bool("b-frames", false, "give every simulated stream the frame pattern of x264")
)

// interval is the times in [start, end).
type interval struct{ start, end time.Duration }

// deferPast returns the first time from instant on that is in none of the
// intervals, which are in ascending order.
func deferPast(instant time.Duration, intervals []interval) time.Duration {
	for _, blocked := range intervals {
		if blocked.start <= instant && instant < blocked.end {
			instant = blocked.end
		}
	}
	return instant
}

// streamOptions describes a simulated match. Zero fields take the synthetic
// encoder's defaults.
type streamOptions struct {
	seed             uint64
	duration         time.Duration
	bitrateKbps      int
	keyframeInterval time.Duration
	keyframeRatio    float64
	sizeVariation    float64
	// stalls delay the frames captured in them until their end, and holes lose them.
	stalls, holes []interval
	// stills truncate the frames captured in them to stillBytes, by default stillFrameSize.
	stills     []interval
	stillBytes int
	// audioKbps, if not 0, adds an audio track. recordStream then adds it to bitrateKbps.
	audioKbps int
	// hasBFrames replaces L1T2 with the pattern of framepattern.GetReorderedFrame.
	hasBFrames    bool
	hasThirdLayer bool
}

// recordedStream is every state of a ring during one match. Simulated viewers share it.
type recordedStream struct {
	streamOptions
	// frames is the encoder's video, indexed by its number minus 1.
	frames []optimum.Frame
	// videoNumbers maps the sequence of a video frame to its number among the video frames, from 1.
	videoNumbers map[uint32]uint32
	// snapshots[i+1] is the ring from appendTimes[i] on.
	snapshots   []*ring.Snapshot
	appendTimes []time.Duration
}

func recordStream(options streamOptions) *recordedStream {
	config := synthetic.DefaultConfig("simulated")
	options.bitrateKbps = cmp.Or(options.bitrateKbps, config.BitrateKbps)
	config.Seed, config.BitrateKbps = options.seed, options.bitrateKbps
	config.KeyframeInterval = cmp.Or(options.keyframeInterval, config.KeyframeInterval)
	config.KeyframeSizeRatio = cmp.Or(options.keyframeRatio, config.KeyframeSizeRatio)
	config.FrameSizeCV = cmp.Or(options.sizeVariation, config.FrameSizeCV)
	config.HasThirdLayer = options.hasThirdLayer || *defaultThirdLayer
	encoder, err := synthetic.NewEncoder(config)
	if err != nil {
		panic(err)
	}
	buffer, streamConfig := ring.New(ring.NewBudget(1<<30)), encoder.StreamConfig()
	streamConfig.Epoch = 1
	if options.audioKbps = cmp.Or(options.audioKbps, *defaultAudioKbps); options.audioKbps > 0 {
		streamConfig.Audio = protocol.AudioConfig{Codec: "opus", BitrateKbps: options.audioKbps}
	}
	buffer.SetConfig(streamConfig)
	options.bitrateKbps += options.audioKbps
	stream := &recordedStream{streamOptions: options, snapshots: []*ring.Snapshot{buffer.Snapshot()}, videoNumbers: map[uint32]uint32{}}
	var cursor protocol.Cursor
	appendFrame := func(kind protocol.FrameKind, captureTime time.Duration, payload []byte) {
		frame := protocol.Frame{Payload: payload, FrameHeader: protocol.FrameHeader{
			FrameID: protocol.FrameID{Epoch: 1, Sequence: cursor.GetNewest().Sequence + 1}, Kind: kind,
			Timestamp: captureTime, CaptureTime: captureTime,
		}}
		frame.Reference = cursor.GetReference(kind)
		if cursor.Advance(&frame.FrameHeader); deferPast(captureTime, options.holes) == captureTime {
			appendTime := deferPast(captureTime, options.stalls) + upstreamDelay
			buffer.Append(appendTime, &frame)
			stream.snapshots, stream.appendTimes = append(stream.snapshots, buffer.Snapshot()), append(stream.appendTimes, appendTime)
		}
	}
	audioTime, audioPayload := time.Duration(0), make([]byte, options.audioKbps*int(audioFrameInterval.Milliseconds())/8)
	gopIndex, gopLength := 0, config.KeyframeInterval.Seconds()*synthetic.FrameRate
	meanDeltaSize := float64(config.BitrateKbps) * ring.BytesPerKilobit / synthetic.FrameRate * (gopLength - config.KeyframeSizeRatio) / (gopLength - 1)
	for index := 0; synthetic.GetFrameTime(index) < options.duration; index++ {
		for ; options.audioKbps > 0 && audioTime < synthetic.GetFrameTime(index); audioTime += audioFrameInterval {
			appendFrame(protocol.Audio, audioTime, audioPayload)
		}
		encoded := encoder.Encode(synthetic.GetFrameTime(index))
		if gopIndex++; encoded.Kind == protocol.Keyframe {
			gopIndex = 0
		} else if options.hasBFrames || *defaultBFrames {
			reordered := framepattern.GetReorderedFrame(gopIndex)
			encoded.Kind, encoded.Payload = reordered.Kind, make([]byte, int(reordered.SizeRatio*meanDeltaSize))
		}
		if deferPast(encoded.CaptureTime, options.stills) != encoded.CaptureTime {
			encoded.Payload = encoded.Payload[:min(cmp.Or(options.stillBytes, stillFrameSize), len(encoded.Payload))]
		}
		stream.frames = append(stream.frames, optimum.Frame{Kind: encoded.Kind, CapturedAt: encoded.CaptureTime, Size: len(encoded.Payload)})
		appendFrame(encoded.Kind, encoded.CaptureTime, encoded.Payload)
		stream.videoNumbers[cursor.Sequence] = uint32(len(stream.frames))
	}
	return stream
}

// getHorizon returns the capture time from which frames do not count toward efficiency.
func (s *recordedStream) getHorizon() time.Duration { return s.duration - protocol.MaxFrameAge }

// listMeasuredFrames returns the frames that count toward efficiency, as in
// tuvalo-bench: from the first keyframe at or after start to the horizon.
func (s *recordedStream) listMeasuredFrames(start time.Duration) []optimum.Frame {
	first := slices.IndexFunc(s.frames, func(frame optimum.Frame) bool { return frame.CapturedAt >= start && frame.Kind == protocol.Keyframe })
	end := slices.IndexFunc(s.frames, func(frame optimum.Frame) bool { return frame.CapturedAt >= s.getHorizon() })
	return s.frames[first:end]
}

// findVideoAppendTime returns the time of the first video frame after appendCount frames, or Never.
func (s *recordedStream) findVideoAppendTime(appendCount int) time.Duration {
	for index := appendCount; index < len(s.appendTimes); index++ {
		if s.snapshots[index+1].EndIndex() > s.snapshots[index].EndIndex() {
			return s.appendTimes[index]
		}
	}
	return Never
}
