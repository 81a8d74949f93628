package ingest

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// recorder is both the Stream and a Peer.
type recorder struct {
	appended, saved    []uint32
	sent               []protocol.Message
	refusal, voteError error
	missing            record.Range
	isFinished         bool
	config             protocol.StreamConfig
}

func (r *recorder) SetConfig(config protocol.StreamConfig) { r.config = config }
func (*recorder) SetState(protocol.SourceState)            {}
func (*recorder) AnnounceNewest(protocol.FrameID)          {}
func (*recorder) LastSendTime() time.Duration              { return 0 }
func (*recorder) CheckArchive() error                      { return nil }
func (*recorder) IsSavingSlow() bool                       { return false }
func (*recorder) HasLostPacket() bool                      { return false }
func (*recorder) StartSaving(_, _ uint32)                  {}
func (*recorder) StopSaving()                              {}
func (r *recorder) FinishMatch(protocol.End)               { r.isFinished = true }
func (r *recorder) AbandonFrames(through uint32)           { r.missing.First = through + 1 }
func (r *recorder) FindMissing() (record.Range, bool)      { return r.missing, true }
func (r *recorder) CheckVotes() error                      { return r.voteError }
func (r *recorder) Send(message protocol.Message)          { r.sent = append(r.sent, message) }
func (r *recorder) Refuse(err error)                       { r.refusal = err }
func (r *recorder) SaveFrame(frame *protocol.Frame)        { r.saved = append(r.saved, frame.Sequence) }

func (*recorder) GetMovePreference(time.Duration) (none protocol.MovePreference) { return none }

func (r *recorder) Append(frame *protocol.Frame) bool {
	r.appended = append(r.appended, frame.Sequence)
	return true
}

func (r *recorder) countKeyframeRequests() (count int) {
	for _, message := range r.sent {
		if _, isRequest := message.(*protocol.KeyframeRequest); isRequest {
			count++
		}
	}
	return count
}

var testAssignment = cluster.Assignment{Epoch: 2, TimestampBase: 1_000_000}

func newChunk(kind protocol.FrameKind, sequence, reference uint32) *protocol.Chunk {
	return &protocol.Chunk{FrameSize: 1, Data: []byte{1}, FrameHeader: protocol.FrameHeader{
		FrameID: protocol.FrameID{Epoch: 2, Sequence: sequence}, Kind: kind, Reference: reference, Timestamp: time.Duration(sequence) * time.Second,
	}}
}

// activateMidGOP returns a match whose encoder has resent T1 frame 8, which was saved, and T0 frame 9.
func activateMidGOP(t *testing.T) (*Match, *Encoder, *recorder) {
	t.Helper()
	r := new(recorder)
	match := NewMatch("origin-0", r)
	encoder, err := match.Connect(0, r, testAssignment, &protocol.Publish{})
	for _, message := range []protocol.Message{&protocol.Activate{SavedThrough: 8, HasKeyframeBudget: true}, newChunk(protocol.T1, 8, 7), newChunk(protocol.T0, 9, 7)} {
		if err == nil {
			err = match.HandleMessage(0, encoder, message)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return match, encoder, r
}

func TestResentSavedFramesAreForwardedButNotSavedAgain(t *testing.T) {
	if _, _, r := activateMidGOP(t); !slices.Equal(r.appended, []uint32{8, 9}) || !slices.Equal(r.saved, []uint32{9}) {
		t.Errorf("appended %v and saved %v", r.appended, r.saved)
	}
}

func TestFrameOutsideTheStructureIsRefused(t *testing.T) {
	for expected, damage := range map[string]func(*protocol.Chunk){
		"must be consecutive":    func(c *protocol.Chunk) { c.Sequence++ },
		"latest base frame is 9": func(c *protocol.Chunk) { c.Reference = 8 },
		"not after the previous": func(c *protocol.Chunk) { c.Timestamp = 9 * time.Second },
		"below the grant's base": func(c *protocol.Chunk) { c.Timestamp = 0 },
		"grant is for epoch 2":   func(c *protocol.Chunk) { c.Epoch = 3 },
	} {
		match, encoder, r := activateMidGOP(t)
		chunk := newChunk(protocol.T1, 10, 9)
		damage(chunk)
		if err := match.HandleMessage(0, encoder, chunk); err == nil || !strings.Contains(err.Error(), expected) || len(r.appended) != 2 {
			t.Errorf("error %v after appending %v; expected one containing %q", err, r.appended, expected)
		}
	}
}

func TestHigherEpochFencesTheEncoder(t *testing.T) {
	match, encoder, r := activateMidGOP(t)
	if !match.GetEncoderStatus(0).Publishing || match.GetEncoderStatus(encoderTimeout).Publishing {
		t.Error("expected the encoder to count as publishing until encoderTimeout")
	}
	match.ObserveEpoch(3)
	if r.refusal == nil || protocol.AsError(r.refusal).Code != protocol.CodeEncoderReplaced {
		t.Errorf("refusal %v; expected encoder_replaced", r.refusal)
	}
	if err := match.HandleMessage(0, encoder, newChunk(protocol.T1, 10, 9)); err == nil {
		t.Error("a frame of the replaced epoch was accepted")
	}
	if _, err := match.Connect(0, r, testAssignment, &protocol.Publish{}); err == nil {
		t.Error("the replaced grant was accepted again")
	}
	if status := match.GetEncoderStatus(0); status != (protocol.EncoderStatus{Epoch: 3, LastTimestamp: 9_000_000, ConnectedEpoch: 2}) {
		t.Errorf("status %+v", status)
	}
}

func TestMissingVotesAreReportedWithoutMovingTheEncoder(t *testing.T) {
	match, encoder, r := activateMidGOP(t)
	r.voteError = errors.New("no quorum")
	if match.Tick(0); encoder.sentStatus.SaveError != "no quorum" || encoder.sentState != protocol.StateHealthy {
		t.Errorf("sent %+v and state %v", encoder.sentStatus, encoder.sentState)
	}
}

func TestRootsAreIdleOnlyIfEveryRootHeardIs(t *testing.T) {
	match, _, _ := activateMidGOP(t)
	match.HandleReport(0, 1, &protocol.Report{})
	match.HandleReport(time.Millisecond, 2, &protocol.Report{Idle: true})
	if match.roots.summarizeReports(time.Millisecond).RootsIdle || !match.roots.summarizeReports(rootReportTimeout).RootsIdle {
		t.Error("expected the healthy root to count until its report expires")
	}
}

func TestExpiredReferenceCausesAKeyframeRequestUnlessARootHasIt(t *testing.T) {
	const now = 3 * time.Second
	for rootSequence, expectedCount := range map[uint32]int{9: 1, 10: 0} {
		match, encoder, r := activateMidGOP(t)
		match.HandleReport(now, 1, &protocol.Report{Newest: protocol.FrameID{Epoch: 2, Sequence: rootSequence}})
		for index, captureTime := range []time.Duration{0, now, now} {
			chunk := newChunk(protocol.T0, uint32(10+index), uint32(9+index))
			chunk.CaptureTime = captureTime
			if err := match.HandleMessage(now, encoder, chunk); err != nil {
				t.Fatal(err)
			}
		}
		if count := r.countKeyframeRequests(); count != expectedCount {
			t.Errorf("%d keyframe requests with a root at frame %d; expected %d", count, rootSequence, expectedCount)
		}
	}
}

// A suspended origin reads expired frames, and then the Pause of an encoder that has moved to the other origin.
func TestReactivationKeepsAnExpiredReferenceOnlyIfRootsLackIt(t *testing.T) {
	const resumeTime, reactivationTime = 3 * time.Second, 7 * time.Second
	for rootSequence, expectedCount := range map[uint32]int{9: 1, 200: 0} {
		match, encoder, r := activateMidGOP(t)
		match.HandleReport(0, 1, &protocol.Report{Newest: protocol.FrameID{Epoch: 2, Sequence: 9}})
		testenv.RequireNoError(t, match.HandleMessage(resumeTime, encoder, newChunk(protocol.T0, 10, 9)))
		testenv.RequireNoError(t, match.HandleMessage(resumeTime, encoder, &protocol.Pause{}))

		for _, now := range []time.Duration{reactivationTime - backlogPeriod, reactivationTime} {
			match.HandleReport(now, 1, &protocol.Report{Newest: protocol.FrameID{Epoch: 2, Sequence: rootSequence}})
		}
		testenv.RequireNoError(t, match.HandleMessage(reactivationTime, encoder, &protocol.Activate{SavedThrough: 200, HasKeyframeBudget: true}))
		chunk := newChunk(protocol.T0, 201, 199)
		chunk.CaptureTime = reactivationTime
		testenv.RequireNoError(t, match.HandleMessage(reactivationTime, encoder, chunk))
		if count := r.countKeyframeRequests(); count != expectedCount {
			t.Errorf("%d keyframe requests with a root at frame %d; expected %d", count, rootSequence, expectedCount)
		}
	}
}

func TestResentFrameMustEqualTheOriginal(t *testing.T) {
	const frameCount = protocol.MaxResendFrameCount + 10
	r := new(recorder)
	match := NewMatch("origin-0", r)
	publishKeyframes := func(first, last uint32, payload byte) error {
		encoder := testenv.Must(match.Connect(0, r, testAssignment, &protocol.Publish{}))(t)
		err := match.HandleMessage(0, encoder, &protocol.Activate{})
		for sequence := first; sequence <= last && err == nil; sequence++ {
			chunk := newChunk(protocol.Keyframe, sequence, 0)
			chunk.Data = []byte{payload}
			err = match.HandleMessage(0, encoder, chunk)
		}
		return err
	}
	for range 2 {
		testenv.RequireNoError(t, publishKeyframes(1, frameCount, 1))
	}
	for _, sequence := range []uint32{11, frameCount - 5, frameCount} {
		testenv.RequireCode(t, publishKeyframes(sequence, sequence, 2), protocol.CodeBadFrame)
	}
}

// The standby is in contact with relay "silent" for 10 s, and takes over at 30 s.
func TestStandbyRemembersTheViewersOfASilentRelay(t *testing.T) {
	for _, test := range []struct {
		name           string
		silentCount    int
		departedRelays []string // the coordinator's answer
		isReturning    bool     // the relay reports again before that answer arrives
		isLowered      bool
	}{
		{name: "its last count is 0", isLowered: true},
		{name: "it is cut off", silentCount: 520},
		{name: "it has closed the match", silentCount: 520, departedRelays: []string{"silent"}, isLowered: true},
		{name: "another relay has closed the match", silentCount: 520, departedRelays: []string{"other"}},
		{name: "the answer is outdated", silentCount: 520, departedRelays: []string{"silent"}, isReturning: true},
	} {
		r := new(recorder)
		match := NewMatch("origin-1", r)
		encoder := testenv.Must(match.Connect(0, r, testAssignment, &protocol.Publish{Config: protocol.StreamConfig{BitrateKbps: 2500}}))(t)
		isAnswerPending := false
		for now := time.Second; now < time.Minute; now += time.Second {
			audience := []protocol.Audience{{Relay: "weak", ViewerCount: 480, StrugglingCount: 480, StrugglingRateKbps: 1500}}
			if now < 10*time.Second || test.isReturning && isAnswerPending {
				audience = append(audience, protocol.Audience{Relay: "silent", ViewerCount: test.silentCount})
			} else if now == 30*time.Second {
				testenv.RequireNoError(t, match.HandleMessage(now, encoder, &protocol.Activate{}))
			}
			if match.HandleReport(now, 1, &protocol.Report{Audience: audience}); isAnswerPending {
				match.HandleDepartedRelays(now, test.departedRelays)
			}
			isAnswerPending = slices.Contains(match.PollSilentRelays(now), "silent")
		}
		isLowered := slices.ContainsFunc(r.sent, func(message protocol.Message) bool {
			_, isBitrate := message.(*protocol.Bitrate)
			return isBitrate
		})
		if isLowered != test.isLowered {
			t.Errorf("%s: the bitrate was lowered: %v", test.name, isLowered)
		}
	}
}

func TestLiveStreamNamesItsBroadcast(t *testing.T) {
	r := new(recorder)
	assignment := cluster.Assignment{Incarnation: "final@1-A+2-B", Epoch: 1}
	testenv.Must(NewMatch("origin-0", r).Connect(0, r, assignment, &protocol.Publish{}))(t)
	if r.config.Broadcast != "2-B" {
		t.Errorf("broadcast = %q, expected 2-B", r.config.Broadcast)
	}
}
