package checker

import (
	"bytes"
	"encoding/gob"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The weak viewers are two thirds of the audience, and struggle from 10 s to 12 s.
const testScenario = `
name: test
duration: 30s
warmup: 4s
cluster: {coordinators: 1, origins: 2, relays: 3, archives: 3}
matches: [{name: ranked, count: 1, bitrate_kbps: 800}]
links:
  broadband: {rate_kbps: 50000, rtt_ms: 20, queue_ms: 50}
  phone:
    rtt_ms: 20
    queue_ms: 500
    synchronized: true
    schedule: [{duration: 10s, rate_kbps: 5000}, {duration: 2s, rate_kbps: 1000}, {duration: 60s, rate_kbps: 5000}]
viewers:
  - {name: fast, count: 1, matches: ranked, link: broadband}
  - {name: weak, count: 2, matches: ranked, link: phone}
`

const (
	// The test stream has 25 frames a second, so frame index N*25 is captured at N s.
	testFrameInterval = 40 * time.Millisecond
	testFrameCount    = 750
	testGOPLength     = 50
	testDelay         = 30 * time.Millisecond
	fastViewer        = 0
	weakViewer        = 1
)

// testRun is the record of a run, flawless until a test edits it.
type testRun struct {
	log            MatchLog
	receipts       [3][]Receipt // by viewer
	faults         []Fault
	replicaPeriods []ReplicaPeriod
	// resetDecoderAt is the index of the fast viewer's receipt before which it loses its references.
	resetDecoderAt int
	// scenarioEdits holds pairs of old and new text for testScenario.
	scenarioEdits []string
	// beforeReceipt maps a viewer and a receipt index to an event that precedes that receipt.
	beforeReceipt map[[2]int]func(*Recorder)
	isRefused     [3]bool // by viewer
}

// encodeEpoch returns count frames from position start of the run.
func encodeEpoch(epoch uint32, start, count int) []Frame {
	frames := make([]Frame, count)
	var reference uint32
	for index := range frames {
		at := time.Duration(start+index) * testFrameInterval
		frame := Frame{
			FrameID: protocol.FrameID{Epoch: epoch, Sequence: uint32(index + 1)}, Kind: protocol.T1, Reference: reference,
			Timestamp: at, CapturedAt: at, Size: 4000, PayloadHash: epoch<<16 | uint32(index),
		}
		if index%2 == 0 {
			frame.Kind, reference = protocol.T0, frame.Sequence
		}
		if index%testGOPLength == 0 {
			frame.Kind, frame.Reference = protocol.Keyframe, 0
		}
		frames[index] = frame
	}
	return frames
}

func newTestRun(frames []Frame) *testRun {
	run := &testRun{log: MatchLog{
		Match: "ranked-0", Origins: []string{"origin-0", "origin-1"}, Archives: []string{"archive-0", "archive-1", "archive-2"},
		Frames: frames, Replayed: slices.Clone(frames),
	}}
	for _, frame := range frames {
		at := frame.CapturedAt + testDelay
		run.log.Saves = append(run.log.Saves, SaveAck{At: at, Saved: protocol.Saved{Epoch: frame.Epoch, First: 1, Last: frame.Sequence}})
		for viewer := range run.receipts {
			run.receipts[viewer] = append(run.receipts[viewer], Receipt{Frame: frame, LeftServerAt: frame.CapturedAt, ArrivedAt: at, Presented: true})
		}
	}
	return run
}

// dropFrames removes a viewer's receipts of the frames from index start until end.
func (r *testRun) dropFrames(viewer, start, end int) {
	r.receipts[viewer] = slices.DeleteFunc(r.receipts[viewer], func(receipt Receipt) bool {
		index := int(receipt.CapturedAt / testFrameInterval)
		return start <= index && index < end
	})
}

// delayFrame makes a frame arrive after 2.1 s, when the client no longer presents it.
func (r *testRun) delayFrame(viewer, index int) *Receipt {
	receipt := &r.receipts[viewer][index]
	receipt.ArrivedAt, receipt.Presented = receipt.CapturedAt+2100*time.Millisecond, false
	return receipt
}

func (r *testRun) addFault(action scenario.Action, node string, startSecond, endSecond int) *Fault {
	start := time.Duration(startSecond) * time.Second
	r.faults = append(r.faults, Fault{Action: action, Node: node, BeganAt: start, EffectiveAt: start, EndedAt: time.Duration(endSecond) * time.Second})
	return &r.faults[len(r.faults)-1]
}

// collectEvidence runs the first stage. All viewers use relay-1.
func (r *testRun) collectEvidence(t *testing.T) *Evidence {
	source := testenv.Must(scenario.Parse([]byte(strings.NewReplacer(r.scenarioEdits...).Replace(testScenario))))(t)
	result, digests := &Result{Groups: make([]GroupCounters, len(source.Viewers))}, NewDigests(1)
	for index, viewer := range slices.Collect(population.New(source).ListViewers(0, 1)) {
		recorder := NewRecorder(viewer, result, digests)
		if !r.isRefused[index] {
			recorder.RecordConnect(0, "relay-1", "")
		}
		for position, receipt := range r.receipts[index] {
			if index == fastViewer && position == r.resetDecoderAt {
				recorder.RecordDecoderReset()
			}
			r.runEvent(recorder, index, position)
			recorder.RecordFrame(&receipt)
		}
		r.runEvent(recorder, index, len(r.receipts[index]))
		recorder.Finish()
	}
	result.Digests = digests.List()
	summary := testenv.Must(NewSummarizer(source).Summarize(&r.log))(t)
	return &Evidence{
		Scenario: source, Results: []*Result{copyThroughGob(t, result)}, Matches: []MatchSummary{*copyThroughGob(t, &summary)},
		ReplicaPeriods: map[string][]ReplicaPeriod{"ranked-0": r.replicaPeriods},
		Faults:         r.faults,
	}
}

func (r *testRun) addEvent(viewer, receiptIndex int, event func(*Recorder)) {
	r.beforeReceipt = map[[2]int]func(*Recorder){{viewer, receiptIndex}: event}
}

func (r *testRun) runEvent(recorder *Recorder, viewer, receiptIndex int) {
	if event := r.beforeReceipt[[2]int{viewer, receiptIndex}]; event != nil {
		event(recorder)
	}
}

func copyThroughGob[T any](t *testing.T, value *T) *T {
	var buffer bytes.Buffer
	decoded := new(T)
	testenv.RequireNoError(t, gob.NewEncoder(&buffer).Encode(value))
	testenv.RequireNoError(t, gob.NewDecoder(&buffer).Decode(decoded))
	return decoded
}
