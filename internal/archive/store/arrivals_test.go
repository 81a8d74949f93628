package store

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var delayedMatch = cluster.MatchKey("final@0-A").WithDelay(60_000)

func newDelayedFrame(match cluster.MatchKey, sequence uint32) *record.Record {
	frame := record.NewMarker(record.TypeFrame, match, protocol.FrameID{Epoch: 1, Sequence: sequence})
	frame.Timestamp, frame.Payload = time.Duration(sequence)*time.Second, []byte{1}
	return &frame
}

func TestFramesAreReleasedByTheirArrival(t *testing.T) {
	log := arrivalLog{openedAt: 100 * time.Second, matches: map[cluster.MatchKey]nodeapi.ArrivalLog{}}
	var summary record.Summary
	addFrame := func(second int, sequence uint32) {
		frame := newDelayedFrame(delayedMatch, sequence)
		log.addFrame(time.Duration(second)*time.Second, frame, &summary)
		summary.Add(frame)
	}
	requireReleased := func(now time.Duration, expected uint32) {
		t.Helper()
		actual, _ := log.findReleased(now, delayedMatch, &summary)
		if actual.Sequence != expected || actual.LastTimestamp.Duration() != time.Duration(expected)*time.Second {
			t.Errorf("at %v, %+v is released; expected frame %d", now, actual, expected)
		}
	}
	summary.Add(newDelayedFrame(delayedMatch, 1)) // before a restart
	requireReleased(160*time.Second-1, 0)
	addFrame(110, 2)
	addFrame(120, 4)
	addFrame(130, 3) // a backfill
	for now, expected := range map[time.Duration]uint32{
		160*time.Second - 1: 0, 160 * time.Second: 1, 170*time.Second - 1: 1, 170 * time.Second: 2, 180 * time.Second: 4,
	} {
		requireReleased(now, expected)
	}

	addFrame(175, 5)
	requireReleased(175*time.Second, 2)
	listed := log.listArrivals(175*time.Second, nodeapi.ArrivalsQuery{Match: delayedMatch, MinAge: 55_000_000}, &summary)
	position := nodeapi.Position{FrameID: protocol.FrameID{Epoch: 1, Sequence: 4}, LastTimestamp: 4_000_000}
	if expected := []nodeapi.Arrival{{Position: position, Age: 55_000_000}}; !slices.Equal(listed, expected) {
		t.Errorf("the arrivals are %+v; expected %+v", listed, expected)
	}

	log.addFrame(300*time.Second, newDelayedFrame(cluster.MatchKey("other@0-A").WithDelay(1000), 1), new(record.Summary))
	if requireReleased(300*time.Second, 5); len(log.matches) != 1 {
		t.Errorf("the log has %d matches; expected only the recent one", len(log.matches))
	}
}

func TestWallClocksReleaseNothing(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	frame := newDelayedFrame(cluster.MatchKey("final@0-A").WithDelay(600_000), 1)
	frame.ReceivedAt = time.Now().Add(-time.Hour).UnixMicro()
	for range 2 { // the second process knows only that time
		s := testenv.Must(Open(options))(t)
		testenv.RequireNoError(t, s.Merge(t.Context(), *frame))
		replica := testenv.Must(s.GetReplica(frame.Match))(t)
		if replica.Summary.GetLastFrame() != frame.FrameID || replica.Released != (nodeapi.Position{}) {
			t.Errorf("the node holds %v and releases %+v", replica.Summary.GetLastFrame(), replica.Released)
		}
		testenv.RequireNoError(t, s.Close())
	}
}
