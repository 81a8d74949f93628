package media

import (
	"cmp"
	"fmt"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/timeline"
	"tuvalo.example/spectator/protocol"
)

// The pictures that wait for their timestamps are within these limits.
const maxPendingCount, maxPendingBytes = 2000, 32 << 20

const repeatWarning = "frames share a timestamp, so their times are estimated; " +
	"if the frame rate is constant, pass --frame-rate"

// picture is a parsed video frame that may still wait for its times.
type picture struct {
	codec.Frame
	config protocol.StreamConfig
	// skipReason says why the picture is not published, or is empty.
	skipReason string
	// input and nominalStep are the arguments for the timeline.
	input       timeline.Input
	nominalStep float64
	// These are the reader's totalWait and audioDuration when the picture was read.
	arrival, audioDuration time.Duration

	gop                      *gopTimes
	presentationTime         time.Duration // valid if hasTime
	hasTime, isDiscontinuous bool
}

// addPicture queues a picture in decode order, and passes on those whose times are known.
func (r *reader) addPicture(added *picture) error {
	added.nominalStep = 1 / cmp.Or(r.FrameRate, r.nominalFrameRate)
	added.input.HasTimestamp = added.input.HasTimestamp && r.FrameRate == 0
	if added.Kind == protocol.Keyframe {
		r.currentGOP = new(gopTimes)
	}
	added.gop, added.arrival, added.audioDuration = r.currentGOP, r.totalWait, r.audioDuration
	r.pending, r.pendingBytes = append(r.pending, added), r.pendingBytes+len(added.Payload)
	if added.skipReason == "" {
		r.submitPictures(r.reorder.addPicture(added))
	} else {
		r.submitPictures(append(r.reorder.releaseAll(), added))
	}
	return r.emitPictures(false)
}

// submitPictures gives the timeline pictures in presentation order, which skipped ones may violate.
func (r *reader) submitPictures(pictures []*picture) {
	for _, p := range pictures {
		step := p.input.Seconds - r.submittedSeconds
		isUnordered := p.skipReason != "" && p.input.HasTimestamp && step < 0 && step > -maxReorderSeconds
		if isUnordered || p.IsHidden { // encoders give the latter the timestamp of a neighbor
			p.input.HasTimestamp, p.nominalStep = false, 0
		} else if p.input.HasTimestamp {
			r.submittedSeconds = p.input.Seconds
		}
		r.timeline.AddVideo(p.input, r.totalWait.Seconds(), p.nominalStep)
		r.submitted = append(r.submitted, p)
	}
}

// emitPictures passes on the pictures whose times are known, or all of them if isEnd is true.
func (r *reader) emitPictures(isEnd bool) error {
	for hasProgress := true; hasProgress; {
		isForced := isEnd || len(r.pending) > maxPendingCount || r.pendingBytes > maxPendingBytes
		if isForced && len(r.submitted) == 0 {
			r.submitPictures(r.reorder.releaseAll())
		}
		hasProgress = r.mapPicture(isForced)
		for len(r.pending) > 0 && r.hasTimes(r.pending[0]) {
			oldest := r.pending[0]
			r.pending[0] = nil
			r.pending, r.pendingBytes = r.pending[1:], r.pendingBytes-len(oldest.Payload)
			if err := r.emitPicture(oldest); err != nil {
				r.hasFailed = true
				return err
			}
		}
		if err := r.emitAudio(false); err != nil {
			return err
		}
	}
	return nil
}

// mapPicture reports whether the timeline had the time of the next picture in presentation order.
func (r *reader) mapPicture(isForced bool) (isMapped bool) {
	output, isMapped := r.timeline.MapVideo(isForced)
	if !isMapped {
		return false
	}
	p, presentationTime := r.submitted[0], convertSeconds(output.Seconds)
	if r.mappedCount > 0 {
		presentationTime = max(presentationTime, r.latestPresentationTime+time.Microsecond)
	}
	r.submitted[0] = nil
	r.submitted, r.mappedCount, r.latestPresentationTime = r.submitted[1:], r.mappedCount+1, presentationTime
	p.presentationTime, p.hasTime, p.isDiscontinuous = presentationTime, true, output.IsDiscontinuous
	if p.skipReason == "" {
		*p.gop = append(*p.gop, presentationTime)
	}
	r.reportReplacement(output)
	return true
}

// hasTimes reports whether the oldest pending picture can be passed on. A reference picture leaves the
// reorder buffer only after its B-frames, so it does not wait for that while the timestamps are regular.
// After holdTimeout, a pause counts as regular.
func (r *reader) hasTimes(p *picture) bool {
	hasDecodeTime := p.skipReason != "" || p.Kind == protocol.Keyframe || len(*p.gop) > 0
	// Unless the timestamps have jumped, a step is in doubt only while no picture arrives.
	isOffsetKnown := !r.timeline.HasPendingVideo() || r.isOverdue(r.pending[len(r.pending)-1])
	if isOverdue := r.isOverdue(p); !p.hasTime && hasDecodeTime && isOffsetKnown && r.reorder.isPredictable(p, isOverdue) {
		maxLead := float64(maxReorderSeconds)
		if isOverdue {
			maxLead = cmp.Or(p.input.MaxPause, timeline.DefaultMaxPause)
		}
		seconds, isRegular := r.timeline.PredictVideo(p.input, maxLead)
		// A keyframe after a pause is also decoded after it, and would overtake audio that is delayed until then.
		isEarly := isOverdue && p.Kind == protocol.Keyframe && r.timeline.IsAheadOfAudio(seconds-float64(p.config.ReorderDepth)*p.nominalStep)
		p.presentationTime, p.hasTime = convertSeconds(seconds), isRegular && !isEarly
	}
	return p.hasTime && hasDecodeTime
}

func (r *reader) reportReplacement(output timeline.Output) {
	if output.IsRepeat {
		r.warnOnce(repeatWarning)
	}
	if output.ReplacementStep != 0 {
		r.OnWarning(fmt.Sprintf("frame %d: replaced a timestamp step of %.3fs with %.3fs",
			r.mappedCount, output.ReplacedStep, output.ReplacementStep))
	}
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
}

func (r *reader) emitPicture(p *picture) error {
	timestamp := p.presentationTime
	if p.skipReason == "" {
		timestamp = r.decodeClock.takeTime(p)
	}
	r.isDiscontinuous = r.isDiscontinuous || p.isDiscontinuous
	if r.limiter.ReserveFrame(timestamp, len(p.Payload)) > 0 {
		return errRateExceeded
	}
	if err := r.gops.addPicture(p, timestamp, r.warnOnce); err != nil {
		return err
	}
	if p.skipReason == "" {
		frame := Frame{
			Kind: p.Kind, Timestamp: timestamp - r.gops.firstTimestamp, Payload: p.Payload, Config: p.config,
			PresentationOffset: p.presentationTime - timestamp, IsDiscontinuous: r.isDiscontinuous,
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
