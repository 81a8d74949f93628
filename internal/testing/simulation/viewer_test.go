package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

const (
	keyframeSpamInterval = 50 * time.Millisecond
	ticketDelay          = 50 * time.Millisecond
	// maxFreeze is the acceptance scenarios' limit for origin faults and congested links.
	maxFreeze = 1500 * time.Millisecond
	// Beyond maxRoundTrip, a failover may cost a viewer frames (BP78), at most until faultExemption after the fault began.
	maxRoundTrip   = 300 * time.Millisecond
	faultExemption = 5 * time.Second
	// clockRoundingError is the truncation of capture times to microseconds over all hops.
	clockRoundingError = 20 * time.Microsecond
)

// viewer runs the real subscription.Session, and judges every frame by the encoders' logs.
type viewer struct {
	connector
	session *subscription.Session
	isFast  bool
	// isMarginal marks the slowest link that counts as fast, with an RTT of up to 400 ms.
	isMarginal bool
	takesAudio bool
	// joinsInOneConnection gives the viewer its first ticket on that connection.
	joinsInOneConnection bool
	assembler            protocol.Assembler

	// candidateIDs are the relays of the first ticket.
	candidateIDs      []string
	relayID           string
	exemptFaultStarts []time.Duration
	// exemptFailoverTimes are the times of the connections that followed one of exemptFaultStarts.
	exemptFailoverTimes []time.Duration

	configEpoch uint32
	presentedAt time.Duration
	// longestFreeze includes the time in which no encoder captured a frame.
	longestFreeze time.Duration
	// first and last are video frames.
	first, last, lastAudio protocol.FrameHeader
	// received maps each frame that arrived to whether it was presented.
	received map[protocol.FrameID]bool
}

func (w *world) startViewer(index int) {
	v, bitrate := &viewer{isFast: index >= w.weakViewerCount}, float64(w.bitrateKbps+w.audioKbps)
	v.joinsInOneConnection = index%3 != w.httpTicketResidue
	config := subscription.Config{
		Timing: subscription.ViewerTiming, Seed: w.random.Uint64(), AcceptsReordering: w.hasBFrames,
		Audio: w.audioKbps > 0 && index != w.viewerCount-2, // one viewer declares no tracks
	}
	access := tcplink.Config{Seed: w.random.Uint64()}
	switch queue := w.drawDuration(100*time.Millisecond, 500*time.Millisecond); {
	case index == w.viewerCount-1:
		v.isMarginal = true
		access.Profile = link.NewConstant(bitrate*1.5, w.drawDuration(10*time.Millisecond, 400*time.Millisecond), queue)
		access.Profile.Queue += 2 * access.Profile.RTT // bbr's startup overflows a shorter one
	case v.isFast:
		access.Profile = link.NewConstant(bitrate*(20+40*w.random.Float64()), w.drawDuration(10*time.Millisecond, 50*time.Millisecond), queue)
		access.LossPercent = drawItem(w.random, 0, 0, 1.0)
	default:
		access.Profile = link.Profile{RTT: w.drawDuration(60*time.Millisecond, 160*time.Millisecond), Queue: 2 * queue, Phase: w.drawDuration(0, 5*time.Second)}
		access.Profile.Steps = []link.Step{
			{Duration: w.drawDuration(3*time.Second, 6*time.Second), RateKbps: bitrate * (0.6 + 0.6*w.random.Float64())},
			{Duration: w.drawDuration(3*time.Second, 6*time.Second), RateKbps: bitrate * (0.2 + 0.4*w.random.Float64())},
			{Duration: w.drawDuration(time.Millisecond, 2500*time.Millisecond)},
		}
		access.LossPercent = drawItem(w.random, 0, 1, 3.0)
		config.ResetDecoderOnReconnect, config.BaseLayerOnly = w.random.IntN(4) == 0, w.random.IntN(8) == 0
	}
	w.connectViewer(v, index, config, access)
	if v.isFast && w.random.IntN(8) == 0 {
		v.repeatAction(keyframeSpamInterval, v.requestKeyframe)
	}
}

// connectViewer starts v behind the link access, on the relay that index selects.
func (w *world) connectViewer(v *viewer, index int, config subscription.Config, access tcplink.Config) {
	id := fmt.Sprint("viewer-", index)
	v.received, v.takesAudio = map[protocol.FrameID]bool{}, config.Audio
	v.process = w.startProcess(id, roleViewer, access.Profile.RTT/2)
	v.accessLink = tcplink.New(access)
	v.uplink = v.accessLink.NewReverse()
	w.logEvent("%s has RTT %v, a queue of %v and %v%% loss", id, access.Profile.RTT, access.Profile.Queue, access.LossPercent)
	v.session = subscription.New(config, &v.connector, v)
	v.machine, v.afterEvent, w.viewers = v.session, v.tickMachine, append(w.viewers, v)

	// Spreading first connections over all relays makes the tree deep.
	ticket, initial := w.issueTicket(v.site), protocol.Endpoint{Node: w.relayIDs[index%len(w.relayIDs)]}
	if v.site == "" {
		others := slices.DeleteFunc(ticket.Relays, func(other protocol.Endpoint) bool { return other == initial })
		ticket.Relays = slices.Insert(others, 0, initial)
	}
	if w.defect == defectSingleCandidate {
		ticket.Relays = ticket.Relays[:1]
	}
	for _, relay := range ticket.Relays {
		v.candidateIDs = append(v.candidateIDs, relay.Node)
	}
	if v.joinTicket = &ticket; !v.joinsInOneConnection {
		v.runAction(func() { v.session.SetTicket(v.readClock(), ticket) })
	} else {
		v.runAction(func() { v.session.Join(v.readClock(), v, "", ticket.Match, "") })
	}
}

func (v *viewer) requestKeyframe() {
	v.session.RequestKeyframe()
	if w := v.world; w.defect == defectBypassKeyframeLimits {
		w.encoders[w.getAssignment().Epoch].forceKeyframe = true
	}
}

func (v *viewer) HandleConnect(_ time.Duration, endpoint protocol.Endpoint) {
	if v.relayID = endpoint.Node; len(v.exemptFaultStarts) > 0 {
		v.exemptFailoverTimes = append(v.exemptFailoverTimes, v.world.now)
	}
	v.world.totals["viewer connections"]++
	v.world.logEvent("%s uses %s after frame %v", v.id, endpoint.Node, v.last.FrameID)
}

func (v *viewer) HandleControl(_ time.Duration, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.StreamConfig:
		v.configEpoch = message.Epoch
	case *protocol.Delivery:
		v.world.logEvent("%s is at level %s, with %d kbit/s", v.id, message.Level, message.LinkKbps)
	}
}

func (v *viewer) RequestTicket() {
	if v.world.defect != defectSingleCandidate {
		v.scheduleAfter(ticketDelay, func() { v.session.SetTicket(v.readClock(), v.world.issueTicket(v.site)) })
	}
}

func (v *viewer) HandleFinish(err error) {
	v.world.reportViolation(violationProtocol, "%s stopped: %v", v.id, err)
}

func (v *viewer) HandleChunk(now time.Duration, chunk *protocol.Chunk) error {
	frame, complete, err := v.assembler.Add(chunk)
	if err != nil {
		v.world.reportViolation(violationProtocol, "%s refused a chunk: %v", v.id, err)
	} else if complete {
		v.checkFrame(&frame, now-frame.CaptureTime <= protocol.MaxFrameAge)
	}
	return err
}

func (v *viewer) checkFrame(frame *protocol.Frame, presented bool) {
	w, encoded := v.world, v.world.getEncodedFrame(frame.FrameID)
	if !bytes.Equal(frame.Payload, encoded.Payload) || frame.Timestamp != encoded.Timestamp ||
		frame.PresentationOffset != encoded.PresentationOffset {
		w.reportViolation(violationCorrupt, "%s got frame %v altered", v.id, frame.FrameID)
	}
	_, hasReference := v.received[protocol.FrameID{Epoch: frame.Epoch, Sequence: encoded.Reference}]
	if encoded.Kind.HasReference() && !hasReference || frame.Epoch != v.configEpoch {
		w.reportViolation(violationUndecodable, "%s got frame %v without frame %d or the codec configuration", v.id, frame.FrameID, encoded.Reference)
	}
	last, highestEpoch := &v.last, max(v.last.Epoch, v.lastAudio.Epoch)
	if !frame.Kind.IsVideo() {
		last = &v.lastAudio
	} else if last.Epoch == 0 {
		v.first = encoded.FrameHeader
	}
	switch {
	case !frame.Kind.IsVideo() && !v.takesAudio:
		w.reportViolation(violationProtocol, "%s got audio that it did not subscribe to", v.id)
	case last.Epoch > 0 && frame.Timestamp <= last.Timestamp:
		w.reportViolation(violationOutOfOrder, "%s got frame %v after %v", v.id, frame.FrameID, last.FrameID)
	case frame.Epoch < highestEpoch:
		w.reportViolation(violationDuplicateEncode, "%s got epoch %d after %d", v.id, frame.Epoch, highestEpoch)
	}
	if presented {
		if w.checkFrameAge(v.id+" presented", frame.FrameID); frame.Kind.IsVideo() {
			v.checkFreeze(encoded)
		}
	}
	*last, v.received[frame.FrameID] = encoded.FrameHeader, presented
}

// checkFreeze does not count the time in which no encoder captured a frame.
func (v *viewer) checkFreeze(next *protocol.Frame) {
	w := v.world
	if next.Epoch == v.last.Epoch && next.Sequence > v.last.Sequence {
		next = w.getEncodedFrame(protocol.FrameID{Epoch: next.Epoch, Sequence: v.last.Sequence + 1})
	}
	limit := maxFreeze
	if v.isExempt(next.CaptureTime) {
		limit = faultExemption
	}
	if freeze := w.now - max(v.presentedAt, next.CaptureTime); v.isFast && w.hasIsolatedFaults && v.last.Epoch > 0 && freeze > limit {
		w.reportViolation(violationFreeze, "%s (RTT %v) waited %v for frame %v", v.id, 2*v.delay, freeze, next.FrameID)
	}
	if v.presentedAt > 0 {
		v.longestFreeze = max(v.longestFreeze, w.now-v.presentedAt)
	}
	v.presentedAt = w.now
}

func (w *world) checkFrameAge(action string, id protocol.FrameID) {
	if age := w.now - w.getEncodedFrame(id).CaptureTime; age > protocol.MaxFrameAge+clockRoundingError {
		w.reportViolation(violationLate, "%s frame %v at age %v", action, id, age)
	}
}

// checkCompleteness requires a fast viewer to have presented every frame captured
// from start until protocol.MaxFrameAge ago, except those that could not reach an
// origin before their encoder was replaced.
func (v *viewer) checkCompleteness(start time.Duration) {
	w := v.world
	if v.first.Epoch > 0 {
		start = max(start, min(v.first.CaptureTime, w.now-finalPeriod))
	}
	for _, assignment := range w.assignments {
		frames, end := w.encoders[assignment.Epoch].frames, w.now-protocol.MaxFrameAge
		if successor := w.encoders[assignment.Epoch+1]; successor != nil {
			end = min(end, successor.startedAt-w.encoders[assignment.Epoch].delay-w.maxNodeDelay)
		}
		index, previousMissIndex := 0, -frameRate // of the video frames
		for _, frame := range frames {
			if frame.Kind.IsVideo() {
				index++
			} else if !v.takesAudio {
				continue
			}
			if frame.CaptureTime < start || frame.CaptureTime >= end || v.received[frame.FrameID] || v.isExempt(frame.CaptureTime) {
				continue
			}
			if !frame.Kind.IsVideo() {
				w.reportViolation(violationAudioLoss, "%s (RTT %v) missed audio frame %v, captured at %v",
					v.id, 2*v.delay, frame.FrameID, frame.CaptureTime)
				continue
			}
			if !v.isMarginal || index-previousMissIndex < frameRate {
				w.reportViolation(violationFastFrameLoss, "%s (RTT %v) missed frame %v (%v), captured at %v",
					v.id, 2*v.delay, frame.FrameID, frame.Kind, frame.CaptureTime)
			}
			previousMissIndex = index
		}
	}
}

// isExempt reports whether a frame captured at captureTime was deliverable during the first faultExemption of
// an exempt fault, was not yet expired at a failover, and precedes the first keyframe that the new relay could send live.
func (v *viewer) isExempt(captureTime time.Duration) bool {
	isNearFault := slices.ContainsFunc(v.exemptFaultStarts, func(start time.Duration) bool {
		return captureTime+protocol.MaxFrameAge >= start && captureTime < start+faultExemption
	})
	return isNearFault && slices.ContainsFunc(v.exemptFailoverTimes, func(failoverAt time.Duration) bool {
		return captureTime+protocol.MaxFrameAge >= failoverAt && !v.world.hasKeyframeBetween(failoverAt+v.delay, captureTime)
	})
}

// hasKeyframeBetween reports whether a keyframe was captured from start through end.
func (w *world) hasKeyframeBetween(start, end time.Duration) bool {
	for _, e := range w.encoders {
		for _, frame := range e.frames {
			if frame.Kind == protocol.Keyframe && start <= frame.CaptureTime && frame.CaptureTime <= end {
				return true
			}
		}
	}
	return false
}

// recordFault is called when a fault of target begins.
func (v *viewer) recordFault(target *process) {
	w, roundTrip := v.world, 2*v.delay
	isOnPath := target.role != roleRelay || target.id == v.relayID || w.relays[target.id].stream.hasDescendant(v.relayID, len(w.relays))
	if isOnPath && roundTrip > maxRoundTrip {
		v.exemptFaultStarts = append(v.exemptFaultStarts, w.now)
	}
}
