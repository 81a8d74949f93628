package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"tuvalo.example/spectator/internal/session/publication"
	"tuvalo.example/spectator/internal/testing/framepattern"
	"tuvalo.example/spectator/protocol"
)

const (
	frameRate          = 30
	keyframeSizeRatio  = 8
	stillFrameSize     = 30
	stillSizeRatio     = 0.06
	audioFrameInterval = 20 * time.Millisecond
	// grantRetryInterval is how often an encoder without a grant competes for the match.
	grantRetryInterval = 300 * time.Millisecond
)

// payloadSource is shared and read-only. A payload is a random range of it.
var payloadSource = func() []byte {
	source := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source) // never fails
	return source
}()

// streamShape makes the stream irregular. The zero value is a regular stream.
type streamShape struct {
	// A frame is written between encodeDelay and encodeDelay plus encodeJitter after its capture.
	encodeDelay, encodeJitter time.Duration
	// declaredGOPMillis, if not nil, replaces the true keyframe interval in StreamConfig.
	declaredGOPMillis *int
	// stillInterval, if not 0, is the frame interval of a still picture, whose delta frames have stillFrameSize.
	stillInterval time.Duration
	// Before motionAt, every frame has stillSizeRatio of its size, like those of the synthetic encoder.
	motionAt time.Duration
	// audioKbps, if not 0, adds an audio track, which has no encode delay.
	audioKbps int
	// hasBFrames replaces L1T2 with the pattern of framepattern.GetReorderedFrame.
	hasBFrames bool
}

// encoder emits L1T2 frames through the real publication.Session.
type encoder struct {
	connector
	session         *publication.Session
	activeOrigin    string
	startedAt       time.Duration
	targetKbps      int
	gopIndex        int
	forceKeyframe   bool
	extraKeyframeAt time.Duration
	writeAt         time.Duration // of the latest delayed frame
	// frames is the log by which viewers are judged. Its capture times are true time.
	frames []protocol.Frame
}

// startEncoder starts an encoder that asks for the match until it gets an epoch.
func (w *world) startEncoder() {
	id := fmt.Sprint("encoder-", len(w.processes))
	e := &encoder{connector: connector{process: w.startProcess(id, roleEncoder, w.drawDuration(0, 20*time.Millisecond))}}
	var requestGrant func()
	requestGrant = func() {
		if grant, err := w.issueGrant(); err != nil {
			e.scheduleAfter(grantRetryInterval, requestGrant)
		} else {
			e.startSession(grant)
			w.scheduleEvent(w.now+grantRetryInterval, nil, w.startEncoder) // the next competitor
		}
	}
	e.runAction(requestGrant)
}

func (e *encoder) startSession(grant protocol.Grant) {
	w := e.world
	stream := protocol.StreamConfig{
		Codec: "vp8", Width: 640, Height: 360, BitrateKbps: w.bitrateKbps, KeyframeIntervalMillis: w.gopLength * 1000 / frameRate,
	}
	if w.declaredGOPMillis != nil {
		stream.KeyframeIntervalMillis = *w.declaredGOPMillis
	}
	if w.audioKbps > 0 {
		stream.Audio = protocol.AudioConfig{Codec: "opus", SampleRate: 48_000, ChannelCount: 2, BitrateKbps: w.audioKbps}
		e.repeatAction(audioFrameInterval, e.encodeAudio)
	}
	if w.hasBFrames {
		stream.ReorderDepth = framepattern.ReorderDepth
	}
	e.session = publication.New(publication.Config{Grant: grant, Stream: stream, Seed: w.random.Uint64()}, &e.connector, e)
	e.machine, e.afterEvent, e.startedAt, e.targetKbps = e.session, e.tickMachine, w.now, w.bitrateKbps
	w.encoders[grant.Epoch] = e
	e.repeatAction(cmp.Or(w.stillInterval, time.Second/frameRate), e.encodeFrame)
}

func (e *encoder) encodeAudio() {
	if w := e.world; len(e.frames) > 0 {
		size := w.audioKbps * int(audioFrameInterval.Milliseconds()) / 8
		e.writeFrame(protocol.Frame{
			FrameHeader: protocol.FrameHeader{Kind: protocol.Audio, Timestamp: w.now - e.startedAt, CaptureTime: e.readClock()},
			Payload:     payloadSource[w.random.IntN(len(payloadSource)-size):][:size],
		})
	}
}

func (e *encoder) encodeFrame() {
	w := e.world
	if e.forceKeyframe && e.gopIndex != 0 {
		if e.extraKeyframeAt != 0 && w.now-e.extraKeyframeAt < protocol.MinKeyframeSpacing {
			w.reportViolation(violationKeyframeSpacing, "two extra keyframes were %v apart", w.now-e.extraKeyframeAt)
		}
		w.totals["extra keyframes"]++
		w.logEvent("%s encodes an extra keyframe", e.id)
		e.extraKeyframeAt, e.gopIndex = w.now, 0
	}
	kind, sizeRatio, offset := protocol.T0, 1.2, time.Duration(0)
	switch {
	case e.gopIndex == 0:
		kind, sizeRatio = protocol.Keyframe, keyframeSizeRatio
	case w.hasBFrames:
		frame := framepattern.GetReorderedFrame(e.gopIndex)
		kind, sizeRatio, offset = frame.Kind, frame.SizeRatio, time.Duration(frame.OffsetFrameCount)*time.Second/frameRate
	case e.gopIndex%2 == 1:
		kind, sizeRatio = protocol.T1, 0.8
	}
	if w.now < w.motionAt {
		sizeRatio *= stillSizeRatio
	}
	gopBytes := float64(e.targetKbps) * 1000 / 8 * float64(w.gopLength) / frameRate
	size := int(gopBytes / float64(w.gopLength-1+keyframeSizeRatio) * sizeRatio * (0.7 + 0.6*w.random.Float64()))
	if w.stillInterval > 0 && kind != protocol.Keyframe {
		size = stillFrameSize
	}
	frame := protocol.Frame{
		FrameHeader: protocol.FrameHeader{
			Kind: kind, Timestamp: w.now - e.startedAt, PresentationOffset: offset, CaptureTime: e.readClock(),
		},
		Payload: payloadSource[w.random.IntN(len(payloadSource)-size):][:size],
	}
	e.forceKeyframe, e.gopIndex = false, (e.gopIndex+1)%w.gopLength
	if w.encodeDelay == 0 {
		e.writeFrame(frame)
		return
	}
	e.writeAt = max(e.writeAt, w.now+w.encodeDelay+w.drawDuration(0, w.encodeJitter+1))
	e.scheduleAfter(e.writeAt-w.now, func() { e.writeFrame(frame) })
}

func (e *encoder) writeFrame(frame protocol.Frame) {
	w := e.world
	var err error
	if frame.FrameHeader, err = e.session.WriteFrame(e.readClock(), frame); err != nil {
		w.reportViolation(violationProtocol, "%s could not write a frame: %v", e.id, err)
	}
	frame.CaptureTime -= e.clockOffset
	e.frames = append(e.frames, frame)
}

func (w *world) getEncodedFrame(id protocol.FrameID) *protocol.Frame {
	return &w.encoders[id.Epoch].frames[id.Sequence-1]
}

func (e *encoder) HandleActivate(origin protocol.Endpoint) {
	e.activeOrigin = origin.Node
	e.world.totals["origin activations"]++
	e.world.logEvent("%s activates %s after frame %d", e.id, origin.Node, len(e.frames))
}

func (e *encoder) HandleBitrate(targetKbps int) {
	w := e.world
	if targetKbps < e.targetKbps {
		if w.totals["bitrate decreases"]++; 2*w.weakViewerCount <= w.viewerCount {
			w.reportViolation(violationBitrateDecrease, "the target fell to %d kbit/s with %d weak viewers of %d", targetKbps, w.weakViewerCount, w.viewerCount)
		}
	}
	e.targetKbps = targetKbps
}

func (e *encoder) HandleFinish(err error) {
	if err == nil || protocol.AsError(err).Code != protocol.CodeEncoderReplaced {
		e.world.reportViolation(violationProtocol, "%s stopped: %v", e.id, err)
	}
	e.killProcess()
}

func (e *encoder) HandleKeyframeRequest()       { e.forceKeyframe = true }
func (e *encoder) HandleSaved(protocol.Saved)   {}
func (e *encoder) HandleSaveError(string)       {}
func (e *encoder) HandleConnectionError(string) {}
func (e *encoder) RequestOrigins()              {}
func (e *encoder) RequestToken()                {}

// HandleGap is a violation because every outage is shorter than the resend buffer.
func (e *encoder) HandleGap(first, last uint32) {
	e.world.reportViolation(violationProtocol, "%s never saved frames %d to %d", e.id, first, last)
}
