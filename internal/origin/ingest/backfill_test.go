package ingest

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestBackfillIsSavedButNotForwardedAndDelaysTheEnd(t *testing.T) {
	r := &recorder{missing: record.Range{First: 3, Last: 8}}
	match := NewMatch("origin-0", r)
	encoder := testenv.Must(match.Connect(0, r, testAssignment, &protocol.Publish{Backfill: true}))(t)
	for _, message := range []protocol.Message{
		&protocol.Activate{}, newChunk(protocol.Keyframe, 1, 0), newChunk(protocol.Keyframe, 9, 0),
		&protocol.End{Last: protocol.FrameID{Epoch: 2, Sequence: 9}}, &protocol.Backfill{Chunk: *newChunk(protocol.T0, 2, 1)},
	} {
		testenv.RequireNoError(t, match.HandleMessage(0, encoder, message))
	}
	expected := protocol.Receipt{ByteCount: 3 * (protocol.ChunkHeaderSize + 1), ActivationCount: 1, DeliveredThrough: 9, MissingFirst: 3, MissingLast: 8}
	if !slices.Equal(r.appended, []uint32{1, 9}) || !slices.Equal(r.saved, []uint32{1, 9, 2}) || r.isFinished || encoder.sentReceipt != expected {
		t.Errorf("appended %v, saved %v, finished %v, receipt %+v", r.appended, r.saved, r.isFinished, encoder.sentReceipt)
	}
	err := match.HandleMessage(0, encoder, &protocol.Backfill{Chunk: *newChunk(protocol.T0, 3, 1)})
	testenv.RequireErrorContains(t, err, "latest base frame is 2")
	if err := match.HandleMessage(0, encoder, &protocol.Discard{Through: 9}); err != nil || !r.isFinished {
		t.Errorf("Discard returned %v, and finished is %v", err, r.isFinished)
	}
}

func TestPublisherWithoutBackfillNeitherGetsNorSendsItsMessages(t *testing.T) {
	match, encoder, r := activateMidGOP(t)
	match.Tick(time.Second)
	for _, message := range r.sent {
		if _, isReceipt := message.(*protocol.Receipt); isReceipt {
			t.Errorf("the origin sent %+v", message)
		}
	}
	testenv.RequireCode(t, match.HandleMessage(time.Second, encoder, &protocol.Backfill{Chunk: *newChunk(protocol.T0, 5, 3)}), protocol.CodeBadFrame)
}

func TestStandbyAsksForTheFramesOfTheRootThatIsFurthestBehind(t *testing.T) {
	r := new(recorder)
	match := NewMatch("origin-0", r)
	encoder := testenv.Must(match.Connect(0, r, testAssignment, &protocol.Publish{Backfill: true}))(t)
	for root, sequence := range []uint32{12, 10} {
		match.HandleReport(time.Second, uint64(root), &protocol.Report{Newest: protocol.FrameID{Epoch: 2, Sequence: sequence}})
	}
	if match.Tick(1500 * time.Millisecond); encoder.sentReceipt.DeliveredThrough != 10 {
		t.Errorf("sent %+v; expected frame 10", encoder.sentReceipt)
	}
}

func TestReferenceThatIsTooLateForDistantViewersCausesAKeyframeRequest(t *testing.T) {
	const now = 3 * time.Second
	for age, expectedCount := range map[time.Duration]int{time.Second: 0, 1600 * time.Millisecond: 1} {
		match, encoder, r := activateMidGOP(t)
		match.HandleReport(now, 1, &protocol.Report{})
		testenv.RequireNoError(t, match.HandleMessage(now, encoder, newChunkAt(now-age, protocol.T0, 10)))
		testenv.RequireNoError(t, match.HandleMessage(now, encoder, newChunkAt(now, protocol.T0, 11)))
		if count := r.countKeyframeRequests(); count != expectedCount {
			t.Errorf("%d keyframe requests after a reference of age %v; expected %d", count, age, expectedCount)
		}
	}
}
