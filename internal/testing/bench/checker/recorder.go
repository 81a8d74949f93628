package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/protocol"
)

const (
	// catchUpPeriod at the start of each connection is excluded from frame age.
	catchUpPeriod = 2 * time.Second
	// connectTimeout is the session length from which a viewer that saw neither a
	// connection nor an error counts as refused, and not as having left early.
	connectTimeout = 5 * time.Second
	// referenceHistory base frames are remembered. A frame that references an older
	// one is out of order by more than a second, and counts as undecodable too.
	referenceHistory = 16
	// lateReceiptResolution is the precision of the times in LateReceipts.
	lateReceiptResolution = 10 * time.Millisecond
	// lateReceiptSearchDepth recent entries are searched for one with equal times.
	lateReceiptSearchDepth = 64
	// maxDetailedLateReceipts keeps the Result of a badly failing run small.
	maxDetailedLateReceipts = 200
)

// Receipt is one frame received whole, before any client-side filter.
type Receipt struct {
	// Frame comes from the payload's tag, size and hash.
	Frame
	// Defect says why the payload cannot be the encoder's, or is empty.
	Defect string
	// LeftServerAt is when the last byte was first seen in the viewer's receive
	// buffer, and ArrivedAt is when it had crossed the link.
	LeftServerAt, ArrivedAt time.Duration
	// BeforeFirstAck is true if the server had no acknowledgement at LeftServerAt.
	BeforeFirstAck bool
	// Presented is the client's decision.
	Presented bool
}

// Recorder checks one viewer's frames as they arrive. Recorders that share a
// Result belong to one goroutine.
type Recorder struct {
	viewer    *population.Viewer
	result    *Result
	counters  *GroupCounters
	digests   *Digests
	record    ViewerRecord
	isFast    bool
	relayAges *Histogram // of the current relay; nil unless isFast

	connection     Connection
	previous       Frame
	highestEpoch   uint32
	references     [referenceHistory]protocol.FrameID // newest first
	lastPresented  protocol.FrameID
	lastCapturedAt time.Duration // of lastPresented
	presentedAt    time.Duration
	longestFreeze  interval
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

// RecordConnect records that relay serves the viewer from now on.
func (r *Recorder) RecordConnect(now time.Duration, relay string) {
	if len(r.record.Connections) > 0 {
		r.counters.ReconnectCount++
	}
	r.connection = Connection{At: now.Truncate(time.Millisecond), Relay: relay}
	r.record.Connections = append(r.record.Connections, r.connection)
	if r.isFast {
		r.relayAges = r.result.getRelayFrameAges(relay)
	}
}

// RecordDecoderReset records that the viewer lost its reference frames.
func (r *Recorder) RecordDecoderReset() { clear(r.references[:]) }

// RecordFrame checks and counts one receipt.
func (r *Recorder) RecordFrame(receipt *Receipt) {
	r.counters.FramesReceived++
	r.counters.BytesReceived += int64(receipt.Size)
	if receipt.Defect != "" || !r.digests.addFrame(r.viewer.Match.Index, &receipt.Frame) {
		r.addViolation(Corrupt, receipt, cmp.Or(receipt.Defect, "differs from another viewer's copy"))
		if receipt.Defect != "" {
			return // its fields cannot be trusted
		}
	}
	r.checkStructure(receipt)
	r.checkAge(receipt)
	if receipt.Presented {
		r.recordPresentation(receipt)
	}
}

func (r *Recorder) checkStructure(receipt *Receipt) {
	reference := protocol.FrameID{Epoch: receipt.Epoch, Sequence: receipt.Reference}
	if receipt.Reference != 0 && !slices.Contains(r.references[:], reference) {
		r.addViolation(Undecodable, receipt, fmt.Sprintf("references frame %d; the last base frame received is %v", receipt.Reference, r.references[0]))
	}
	if r.previous.Epoch != 0 && receipt.Timestamp <= r.previous.Timestamp {
		r.addViolation(OutOfOrder, receipt, fmt.Sprintf("has timestamp %v after frame %v with %v", receipt.Timestamp, r.previous.FrameID, r.previous.Timestamp))
	}
	if receipt.Epoch < r.highestEpoch {
		r.addViolation(DuplicateEncode, receipt, fmt.Sprintf("follows epoch %d", r.highestEpoch))
	}
	r.previous, r.highestEpoch = receipt.Frame, max(r.highestEpoch, receipt.Epoch)
	if receipt.Kind != protocol.T1 {
		copy(r.references[1:], r.references[:])
		r.references[0] = receipt.FrameID
	}
}

func (r *Recorder) checkAge(receipt *Receipt) {
	age := receipt.ArrivedAt - receipt.CapturedAt
	if receipt.ArrivedAt >= max(r.viewer.Warmup, r.connection.At+catchUpPeriod) {
		r.counters.FrameAge.Add(age - r.viewer.Link.RTT/2)
		if r.relayAges != nil {
			r.relayAges.Add(age - r.viewer.Link.RTT/2)
		}
	}
	if age <= maxFrameAge {
		return
	}
	r.counters.StaleArrivals++
	switch {
	case receipt.Presented:
		r.addViolation(Late, receipt, "was presented late")
	case r.viewer.Group.KernelLink: // a viewer cannot see when a byte entered a real queue
	case receipt.LeftServerAt-receipt.CapturedAt > maxFrameAge:
		r.addViolation(Late, receipt, "left the relay's kernel late")
	case receipt.BeforeFirstAck || r.viewer.Link.HasSlowed(receipt.CapturedAt-excuseLead, receipt.ArrivedAt):
	default:
		r.deferLateReceipt(receipt)
	}
}

// deferLateReceipt leaves the decision to Judge, which knows the faults.
func (r *Recorder) deferLateReceipt(receipt *Receipt) {
	capturedAt, arrivedAt := receipt.CapturedAt.Round(lateReceiptResolution), receipt.ArrivedAt.Round(lateReceiptResolution)
	entries := r.result.LateReceipts
	for index := max(len(entries)-lateReceiptSearchDepth, 0); index < len(entries); index++ {
		if entry := &entries[index]; entry.CapturedAt == capturedAt && entry.ArrivedAt == arrivedAt {
			entry.Count++
			return
		}
	}
	const problem = "arrived late on a link that had not slowed"
	example := Example{AtSeconds: arrivedAt.Seconds(), Match: r.viewer.Match.ID, Relay: r.connection.Relay, Detail: problem}
	if len(entries) < maxDetailedLateReceipts {
		example = r.describeReceipt(receipt, problem)
	}
	r.result.LateReceipts = append(r.result.LateReceipts, LateReceipts{CapturedAt: capturedAt, ArrivedAt: arrivedAt, Count: 1, Example: example})
}

func (r *Recorder) recordPresentation(receipt *Receipt) {
	if r.lastPresented.Epoch == 0 {
		r.record.First = receipt.FrameID
		r.counters.FirstFrame.Add(receipt.ArrivedAt - r.viewer.JoinAt)
	} else {
		r.recordFreeze(receipt.ArrivedAt)
		if receipt.Epoch != r.lastPresented.Epoch || receipt.Sequence != r.lastPresented.Sequence+1 {
			r.recordGap(receipt.FrameID)
		}
	}
	r.lastPresented, r.presentedAt = receipt.FrameID, receipt.ArrivedAt
	r.lastCapturedAt = receipt.CapturedAt
	if receipt.CapturedAt < getLossHorizon(r.viewer) {
		r.record.PresentedCount++
	}
	if receipt.ArrivedAt >= r.viewer.Warmup {
		r.counters.FramesPresented++
	}
}

func (r *Recorder) recordFreeze(end time.Duration) {
	if end-r.presentedAt > r.longestFreeze.end-r.longestFreeze.start {
		r.longestFreeze = interval{r.presentedAt, end}
	}
}

func (r *Recorder) recordGap(before protocol.FrameID) {
	if r.isFast || r.viewer.IsSampled() {
		r.record.Gaps = append(r.record.Gaps, Gap{After: r.lastPresented, Before: before})
	}
}

// Finish records that the viewer has left. It is the last call.
func (r *Recorder) Finish() {
	viewer := r.viewer
	sessionLength := viewer.LeaveAt - viewer.JoinAt
	r.counters.WatchTime += max(viewer.LeaveAt-max(viewer.JoinAt, viewer.Warmup), 0)
	if len(r.record.Connections) == 0 && (r.record.LastError != "" || sessionLength >= connectTimeout) {
		r.counters.RefusedCount++
	}
	if r.lastPresented.Epoch != 0 {
		r.finishPresentation()
	} else if sessionLength >= firstFrameTimeout {
		r.counters.NoFrameCount++
		r.counters.FirstFrame.Add(sessionLength) // a lower bound
	}
	if r.lastPresented.Epoch != 0 && len(r.record.Gaps) == 0 || !r.isFast {
		r.record.Connections, r.record.LastError = nil, ""
	}
	r.result.Viewers = append(r.result.Viewers, r.record)
}

func (r *Recorder) finishPresentation() {
	r.recordFreeze(r.viewer.LeaveAt)
	if r.lastCapturedAt < getLossHorizon(r.viewer) {
		r.recordGap(protocol.FrameID{})
	}
	start, length := r.longestFreeze.start, r.longestFreeze.end-r.longestFreeze.start
	if length > r.counters.Freeze.Max {
		r.counters.LongestFreeze = describeViewer(r.viewer, start, r.record.findRelay(start), fmt.Sprintf(
			"no frame for %v; connections %v, last error %q", length.Round(time.Millisecond), r.record.Connections, r.record.LastError))
	}
	r.counters.Freeze.Add(length)
}

func (r *Recorder) addViolation(violation Violation, receipt *Receipt, problem string) {
	r.result.Findings.add(violation, 1, func() Example { return r.describeReceipt(receipt, problem) })
}

func (r *Recorder) describeReceipt(receipt *Receipt, problem string) Example {
	return describeViewer(r.viewer, receipt.ArrivedAt, r.connection.Relay, fmt.Sprintf(
		"%v %v of %d bytes %s; left the relay at age %v, arrived at age %v, on connection %d since %v",
		receipt.Kind, receipt.FrameID, receipt.Size, problem, (receipt.LeftServerAt-receipt.CapturedAt).Round(time.Millisecond),
		(receipt.ArrivedAt-receipt.CapturedAt).Round(time.Millisecond), len(r.record.Connections), r.connection.At))
}
