package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/protocol"
)

const (
	// catchUpPeriod at the start of each connection is excluded from frame age.
	catchUpPeriod = 2 * time.Second
	// connectTimeout is the session length from which a viewer that saw neither a
	// connection nor an error counts as refused, and not as having left early.
	connectTimeout = 5 * time.Second
	// referenceHistory reference frames are remembered. A frame that references an older
	// one is out of order by more than a second, and counts as undecodable too.
	referenceHistory = 16
	// admissionPeriod is the time after its first admission in which shedding a viewer revokes it.
	admissionPeriod = 2 * time.Second
	// maxPictureGap is the longest time between two presented timestamps that gap_ratio does not count.
	maxPictureGap = 500 * time.Millisecond
)

// Receipt is one frame received whole, before any client-side filter.
type Receipt struct {
	// Frame comes from the payload's tag, size and hash.
	Frame
	// Defect says why the payload cannot be the encoder's, or is empty.
	Defect string
	// LeftServerAt is when the last byte first left the relay's kernel, and ArrivedAt
	// is when the viewer could read it.
	LeftServerAt, ArrivedAt time.Duration
	// Presented is the client's decision.
	Presented bool
	// IsFromOtherSite is true if the viewer has a site, and its relay is in another.
	IsFromOtherSite bool
}

// Recorder checks one viewer's frames as they arrive. Recorders that share a
// Result belong to one goroutine.
type Recorder struct {
	viewer        *population.Viewer
	result        *Result
	counters      *GroupCounters
	digests       *Digests
	record        ViewerRecord
	isFast        bool
	relayCounters *RelayCounters // of the current relay; nil unless isFast

	connection                             Connection
	hasAnswer                              bool
	isConnected                            bool
	hasNewConnection                       bool // since the last frame presented
	previous, previousAudio, previousEvent Frame
	highestEpoch                           uint32
	references                             [referenceHistory]protocol.FrameID // newest first
	presentation
	audio, events trackPresentation
}

// presentation describes the frames that a viewer has presented since its admission.
type presentation struct {
	lastPresented                 protocol.FrameID
	lastCapturedAt                time.Duration // of lastPresented
	firstPresentedAt, presentedAt time.Duration
	countAfterWarmup              int
	discardedCount                int // frames received since lastPresented
	longestFreeze                 interval
	// lastTimestamp is that of lastPresented. gapTime is the part of mediaTime in gaps of over maxPictureGap.
	lastTimestamp, mediaTime, gapTime time.Duration
}

// NewRecorder returns a recorder that adds to result, whose Groups must already
// have their final length.
func NewRecorder(viewer *population.Viewer, result *Result, digests *Digests) *Recorder {
	return &Recorder{
		viewer: viewer, result: result, counters: &result.Groups[viewer.GroupIndex], digests: digests,
		record: ViewerRecord{ID: viewer.ID}, isFast: viewer.IsFast(),
	}
}

// RecordAttempt records that the viewer began to connect.
func (r *Recorder) RecordAttempt() { r.counters.AttemptCount++ }

// RecordError records a failed request or connection. Equal causes are counted
// together, so cause should hold no address or identifier.
func (r *Recorder) RecordError(cause string, err error) {
	r.counters.countError(cause, 1)
	r.record.LastError = err.Error()
}

// RecordConnect records that relay serves the viewer from now on. cause says what
// happened to the previous connection, if there was one.
func (r *Recorder) RecordConnect(now time.Duration, relay, cause string) {
	r.RecordDisconnect(now)
	if len(r.record.Connections) > 0 {
		if r.counters.ReconnectCount++; len(r.counters.ReconnectExamples) < maxExampleCount {
			r.counters.ReconnectExamples = append(r.counters.ReconnectExamples,
				describeViewer(r.viewer, now, r.connection.Relay, fmt.Sprintf("moved to %s: %s", relay, cause)))
		}
	}
	r.connection, r.isConnected = Connection{At: now.Truncate(time.Millisecond), Relay: relay, Cause: cause}, true
	r.record.Connections, r.hasNewConnection = append(r.record.Connections, r.connection), true
	if r.isFast {
		r.relayCounters = r.result.getRelay(relay)
	}
}

// RecordDisconnect records that no relay serves the viewer from now on.
func (r *Recorder) RecordDisconnect(now time.Duration) {
	if r.isConnected {
		r.result.getRelay(r.connection.Relay).addViewer(r.connection.At, now)
	}
	r.isConnected = false
}

// RecordAnswer records that the viewer got a frame, or learned that the service is full.
func (r *Recorder) RecordAnswer(now time.Duration) {
	if !r.hasAnswer {
		r.record.WasRefusedBeforeStart = now < r.viewer.JoinAt
		r.hasAnswer, r.counters.MaxAnswerTime = true, max(r.counters.MaxAnswerTime, now-r.viewer.JoinAt)
	}
}

// RecordShed records that the viewer's relay ended its connection with the error overloaded.
func (r *Recorder) RecordShed(now time.Duration) {
	r.RecordDisconnect(now)
	if record := &r.record; record.isAdmitted() && now-record.getAdmissionTime() <= admissionPeriod {
		record.RevokedCount = len(record.Connections)
		record.First, record.PresentedCount, record.Gaps, r.presentation = protocol.FrameID{}, 0, nil, presentation{}
		r.audio, r.events = trackPresentation{}, trackPresentation{}
	}
}

// RecordDecoderReset records that the viewer lost its reference frames.
func (r *Recorder) RecordDecoderReset() { clear(r.references[:]) }

// RecordFrame checks and counts one receipt.
func (r *Recorder) RecordFrame(receipt *Receipt) {
	if r.counters.BytesReceived += int64(receipt.Size); receipt.Kind.IsVideo() {
		if r.counters.FramesReceived++; receipt.IsFromOtherSite {
			r.counters.OtherSiteFrames++
		}
	}
	if receipt.Defect != "" || !r.digests.addFrame(r.viewer.Match.Index, &receipt.Frame) {
		r.addViolation(Corrupt, receipt, cmp.Or(receipt.Defect, "differs from another viewer's copy"))
		if receipt.Defect != "" {
			return // its fields cannot be trusted
		}
	}
	if delay := r.viewer.Match.Group.Delay; delay > 0 { // the remaining checks count from the release
		receipt = new(*receipt)
		if receipt.CapturedAt += delay; receipt.ArrivedAt < receipt.CapturedAt {
			r.addViolation(Early, receipt, "arrived before its release")
		}
	}
	if receipt.Kind == protocol.EventFrame {
		r.recordEvent(receipt)
		return
	}
	r.checkStructure(receipt)
	if receipt.Kind == protocol.Audio {
		r.recordAudio(receipt)
		return
	}
	r.checkAge(receipt)
	if receipt.Presented {
		r.recordPresentation(receipt)
	} else {
		r.discardedCount++
	}
}

func (r *Recorder) checkStructure(receipt *Receipt) {
	reference := protocol.FrameID{Epoch: receipt.Epoch, Sequence: receipt.Reference}
	if receipt.Reference != 0 && !slices.Contains(r.references[:], reference) {
		r.addViolation(Undecodable, receipt, fmt.Sprintf("references frame %d; the last reference received is %v", receipt.Reference, r.references[0]))
	}
	previous := &r.previous
	if receipt.Kind == protocol.Audio {
		previous = &r.previousAudio
	}
	if previous.Epoch != 0 && receipt.Timestamp <= previous.Timestamp {
		r.addViolation(OutOfOrder, receipt, fmt.Sprintf("has timestamp %v after frame %v with %v", receipt.Timestamp, previous.FrameID, previous.Timestamp))
	}
	if receipt.Epoch < r.highestEpoch {
		r.addViolation(DuplicateEncode, receipt, fmt.Sprintf("follows epoch %d", r.highestEpoch))
	}
	*previous, r.highestEpoch = receipt.Frame, max(r.highestEpoch, receipt.Epoch)
	if receipt.Kind == protocol.Keyframe || receipt.Kind == protocol.T0 ||
		receipt.Kind == protocol.T1 && r.viewer.Match.Group.TemporalLayers == protocol.MaxLayerCount {
		copy(r.references[1:], r.references[:])
		r.references[0] = receipt.FrameID
	}
}

func (r *Recorder) checkAge(receipt *Receipt) {
	age := receipt.ArrivedAt - receipt.CapturedAt
	if receipt.ArrivedAt >= r.connection.At+catchUpPeriod {
		r.countAge(receipt.ArrivedAt, age, &r.counters.FrameAge, &r.counters.PhaseFrameAges)
		if relay := r.relayCounters; relay != nil {
			r.countAge(receipt.ArrivedAt, age, &relay.FrameAge, &relay.PhaseFrameAges)
		}
	}
	if age > maxFrameAge {
		r.counters.StaleArrivals++
		r.checkStaleArrival(receipt)
	}
}

func (r *Recorder) countAge(now, age time.Duration, afterWarmup *Histogram, byPhase *PhaseHistograms) {
	age -= r.viewer.Link.RTT / 2
	if byPhase[r.viewer.PhaseEnds.FindIndex(now)].Add(age); now >= r.viewer.Warmup {
		afterWarmup.Add(age)
	}
}

func (r *Recorder) recordPresentation(receipt *Receipt) {
	if r.lastPresented.Epoch == 0 {
		r.RecordAnswer(receipt.ArrivedAt)
		r.record.First, r.firstPresentedAt = receipt.FrameID, receipt.ArrivedAt
		r.startAudioCount(receipt.CapturedAt)
	} else {
		if r.recordFreeze(receipt.ArrivedAt); r.hasNewConnection {
			r.counters.ReconnectionFreeze.Add(receipt.ArrivedAt - r.presentedAt)
		}
		r.recordMediaTime(receipt.Timestamp - r.lastTimestamp)
		if !r.followsLastPresented(receipt) {
			r.recordGap(receipt.FrameID, receipt.ArrivedAt)
		}
	}
	r.lastPresented, r.presentedAt, r.hasNewConnection = receipt.FrameID, receipt.ArrivedAt, false
	r.lastCapturedAt, r.lastTimestamp, r.discardedCount = receipt.CapturedAt, receipt.Timestamp, 0
	if receipt.CapturedAt < getLossHorizon(r.viewer) {
		r.record.PresentedCount++
	}
	if receipt.ArrivedAt >= r.viewer.Warmup {
		r.countAfterWarmup++
	}
}

// followsLastPresented reports whether the encoder emitted no picture between the two. Other tracks take
// the sequences in between, so a match that has any is judged by its constant frame rate.
func (r *Recorder) followsLastPresented(receipt *Receipt) bool {
	group := r.viewer.Match.Group
	isNextPicture := (group.AudioKbps > 0 || group.Events) && receipt.Timestamp-r.lastTimestamp < synthetic.GetFrameTime(2)-time.Millisecond
	return receipt.Epoch == r.lastPresented.Epoch && (receipt.Sequence == r.lastPresented.Sequence+1 || isNextPicture)
}

// recordMediaTime takes the time from the last presented timestamp to the next, and counts it up to the loss horizon.
func (r *Recorder) recordMediaTime(step time.Duration) {
	counted := max(min(step, getLossHorizon(r.viewer)-r.lastCapturedAt), 0)
	if r.mediaTime += counted; step > maxPictureGap {
		r.gapTime += counted
	}
}

func (r *Recorder) recordFreeze(end time.Duration) {
	if end-r.presentedAt > r.longestFreeze.end-r.longestFreeze.start {
		r.longestFreeze = interval{r.presentedAt, end}
	}
}

func (r *Recorder) recordGap(before protocol.FrameID, end time.Duration) {
	if r.isFast || r.viewer.IsSampled() {
		r.record.Gaps = append(r.record.Gaps, Gap{
			After: r.lastPresented, Before: before, DiscardedCount: r.discardedCount,
			StartMs: int32(r.presentedAt.Milliseconds()), EndMs: int32(end.Milliseconds()),
		})
	}
}

// Finish records that the viewer has left. It is the last call.
func (r *Recorder) Finish() {
	viewer, record := r.viewer, &r.record
	r.RecordDisconnect(viewer.LeaveAt)
	r.RecordAnswer(viewer.LeaveAt) // a lower bound, if it had none
	sessionLength := viewer.LeaveAt - viewer.JoinAt
	record.IsRefused = !record.isAdmitted() && (record.LastError != "" || sessionLength >= connectTimeout)
	if record.isAdmitted() && record.getAdmissionTime() < viewer.JoinAt {
		record.WasRefusedBeforeStart = false
	}
	if r.lastPresented.Epoch == 0 && record.isAdmitted() {
		r.startAudioCount(max(record.getAdmissionTime(), viewer.JoinAt) + firstFrameTimeout)
	}
	record.HasAudioStart, record.AudioStart, record.AudioPresentedCount = r.audio.hasStart, r.audio.start, r.audio.count
	record.EventCount = r.events.count
	switch {
	case record.IsRefused:
		r.counters.RefusedCount++
	case r.lastPresented.Epoch != 0:
		r.finishPresentation()
	case sessionLength >= firstFrameTimeout:
		r.counters.NoFrameCount++
		r.counters.FirstFrame.Add(sessionLength) // a lower bound
	}
	if !record.IsRefused {
		r.counters.WatchTime += max(viewer.LeaveAt-max(viewer.JoinAt, viewer.Warmup), 0)
	}
	if needsHistory := r.lastPresented.Epoch == 0 || r.isFast && len(record.Gaps) > 0 || len(record.LateReceipts) > 0; !needsHistory {
		record.Connections, record.RevokedCount, record.LastError = nil, 0, ""
	}
	r.result.Viewers = append(r.result.Viewers, *record)
}

func (r *Recorder) finishPresentation() {
	r.counters.FirstFrame.Add(r.firstPresentedAt - r.viewer.JoinAt)
	r.counters.FramesPresented += r.countAfterWarmup
	r.recordFreeze(r.viewer.LeaveAt)
	r.recordMediaTime(getLossHorizon(r.viewer) - r.lastCapturedAt)
	r.counters.MediaTime, r.counters.GapTime = r.counters.MediaTime+r.mediaTime, r.counters.GapTime+r.gapTime
	if r.lastCapturedAt < getLossHorizon(r.viewer) {
		r.recordGap(protocol.FrameID{}, r.viewer.LeaveAt)
	}
	start, length := r.longestFreeze.start, r.longestFreeze.end-r.longestFreeze.start
	if length > r.counters.Freeze.Max {
		r.counters.LongestFreeze = describeViewer(r.viewer, start, r.record.findRelay(start), fmt.Sprintf(
			"no frame for %v; %s; last error %q", length.Round(time.Millisecond), r.record.describeConnections(start+length), r.record.LastError))
	}
	r.counters.Freeze.Add(length)
}

func (r *Recorder) addViolation(violation Violation, receipt *Receipt, problem string) {
	r.result.Findings.add(violation, 1, func() Example { return describeReceipt(r.viewer, &r.record, receipt, problem) })
}
