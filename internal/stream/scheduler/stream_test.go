package scheduler

import (
	"cmp"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/testing/bench/optimum"
	"tuvalo.example/spectator/protocol"
)

const (
	millisecond = time.Millisecond
	// upstreamDelay is a frame's age when it enters a simulated relay's ring.
	upstreamDelay = 5 * millisecond
	// stillFrameSize is the size in bytes of a frame of a still picture.
	stillFrameSize = 30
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
}

// recordedStream is every state of a ring during one match. Simulated viewers share it.
type recordedStream struct {
	streamOptions
	// frames is the encoder's output, indexed by sequence minus 1.
	frames []optimum.Frame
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
	encoder, err := synthetic.NewEncoder(config)
	if err != nil {
		panic(err)
	}
	buffer, streamConfig := ring.New(ring.NewBudget(1<<30)), encoder.StreamConfig()
	streamConfig.Epoch = 1
	buffer.SetConfig(streamConfig)
	stream := &recordedStream{streamOptions: options, snapshots: []*ring.Snapshot{buffer.Snapshot()}}
	for index := 0; synthetic.GetFrameTime(index) < options.duration; index++ {
		encoded := encoder.Encode(synthetic.GetFrameTime(index))
		if deferPast(encoded.CaptureTime, options.stills) != encoded.CaptureTime {
			encoded.Payload = encoded.Payload[:min(cmp.Or(options.stillBytes, stillFrameSize), len(encoded.Payload))]
		}
		stream.frames = append(stream.frames, optimum.Frame{Kind: encoded.Kind, CapturedAt: encoded.CaptureTime, Size: len(encoded.Payload)})
		if deferPast(encoded.CaptureTime, options.holes) != encoded.CaptureTime {
			continue
		}
		appendTime := deferPast(encoded.CaptureTime, options.stalls) + upstreamDelay
		buffer.Append(appendTime, &protocol.Frame{Payload: encoded.Payload, FrameHeader: protocol.FrameHeader{
			FrameID: encoded.FrameID, Reference: encoded.Reference, Kind: encoded.Kind,
			Timestamp: encoded.Timestamp, CaptureTime: encoded.CaptureTime,
		}})
		stream.snapshots, stream.appendTimes = append(stream.snapshots, buffer.Snapshot()), append(stream.appendTimes, appendTime)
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
