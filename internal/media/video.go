package media

import (
	"fmt"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/internal/media/timeline"
	"tuvalo.example/spectator/protocol"
)

// The pictures that wait for their timestamps are within these limits.
const maxPendingCount, maxPendingBytes = 2000, 32 << 20

const repeatWarning = "frames share a timestamp, so their times are estimated; " +
	"if the frame rate is constant, pass --frame-rate"

// picture is a parsed video frame that may still wait for its timestamp.
type picture struct {
	codec.Frame
	config protocol.StreamConfig
	// skipReason says why the picture is not published, or is empty.
	skipReason string
}

// addPicture queues a picture in decode order, and passes on those whose timestamps are known.
func (r *reader) addPicture(added *picture, packet *container.Packet) error {
	input, step := packet.Input, 1/r.nominalFrameRate
	switch {
	case added.IsHidden: // encoders give it the timestamp of a neighbor
		input.HasTimestamp, step = false, 0
	case r.FrameRate != 0:
		input.HasTimestamp, step = false, 1/r.FrameRate
	}
	r.pending, r.pendingBytes = append(r.pending, added), r.pendingBytes+len(added.Payload)
	r.timeline.AddVideo(input, r.totalWait.Seconds(), step)
	return r.emitPictures(false)
}

// emitPictures passes on the pictures whose timestamps are known, or all of them if isEnd is true.
func (r *reader) emitPictures(isEnd bool) error {
	for {
		output, isReady := r.timeline.MapVideo(isEnd || len(r.pending) > maxPendingCount || r.pendingBytes > maxPendingBytes)
		if !isReady {
			return nil
		}
		oldest := r.pending[0]
		r.pending[0] = nil
		r.pending, r.pendingBytes = r.pending[1:], r.pendingBytes-len(oldest.Payload)
		r.reportReplacement(output)
		if err := r.emitPicture(oldest, output); err != nil {
			r.hasFailed = true
			return err
		}
	}
}

func (r *reader) reportReplacement(output timeline.Output) {
	if output.IsRepeat {
		r.warnOnce(repeatWarning)
	}
	if output.ReplacementStep != 0 {
		r.OnWarning(fmt.Sprintf("frame %d: replaced a timestamp step of %.3fs with %.3fs",
			r.emittedCount+1, output.ReplacedStep, output.ReplacementStep))
	}
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
}

func (r *reader) emitPicture(p *picture, output timeline.Output) error {
	timestamp := convertSeconds(output.Seconds)
	if r.emittedCount > 0 {
		timestamp = max(timestamp, r.latestTimestamp+time.Microsecond)
	}
	r.latestTimestamp, r.isDiscontinuous = timestamp, r.isDiscontinuous || output.IsDiscontinuous
	if r.limiter.ReserveFrame(timestamp, len(p.Payload)) > 0 {
		return errRateExceeded
	}
	if err := r.gops.addPicture(p, timestamp, r.warnOnce); err != nil {
		return err
	}
	if p.skipReason == "" {
		frame := Frame{
			Kind: p.Kind, Timestamp: timestamp - r.gops.firstTimestamp, Payload: p.Payload, Config: p.config,
			IsDiscontinuous: r.isDiscontinuous,
		}
		r.isDiscontinuous = false
		if err := r.OnFrame(frame); err != nil {
			return err
		}
	}
	r.emittedCount++
	return nil
}

var errRateExceeded = fmt.Errorf("%w: the video exceeds %d frames per second or %d kbit/s; "+
	"lower them (ffmpeg -r 60 -maxrate 16M -bufsize 16M), or correct its timestamps with --frame-rate",
	codec.ErrUnsupported, protocol.MaxFrameRate, protocol.MaxBitrateKbps)
