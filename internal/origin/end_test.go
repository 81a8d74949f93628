package origin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

type subscriberCount int

func (c subscriberCount) SubscriberCount() int { return int(c) }

func TestEndIsNotConfirmedToAnEncoderThatMovedWhileRootsLackedIt(t *testing.T) {
	moved, cancel := context.WithCancel(t.Context())
	cancel()
	if err := waitForSubscribersToLeave(moved, subscriberCount(1)); err == nil {
		t.Error("the wait succeeded although a root remained")
	}
	for _, count := range []subscriberCount{0, 1} {
		if err := waitForSubscribersToLeave(t.Context(), count); err != nil {
			t.Errorf("%d subscribers: %v", count, err)
		}
	}
}

func TestEndThatIsSavedAfterAFenceIsNotConfirmed(t *testing.T) {
	peer := &encoderPeer{
		origin: &origin{ends: new(endReporter)}, match: &match{state: ingest.NewMatch("origin-0", nil)},
		assignment: cluster.Assignment{Match: "final", Epoch: 1},
	}
	peer.match.state.ObserveEpoch(2)
	testenv.RequireCode(t, peer.commitEnd(t.Context(), nil, protocol.End{}), protocol.CodeEncoderReplaced)
	if epoch := peer.origin.ends.getEnd("final").last.Epoch; epoch != 0 {
		t.Errorf("the origin holds an End of epoch %d", epoch)
	}
}

func TestEndIsKeptUntilACoordinatorAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outageEnd := time.Now().Add(2 * time.Hour)
		reporter := &endReporter{ctx: t.Context(), endMatch: func(context.Context, cluster.MatchKey, protocol.FrameID) error {
			if time.Now().Before(outageEnd) {
				return protocol.Errorf(protocol.CodeUnavailable, "no quorum")
			}
			return nil
		}}
		reporter.addEnd("final", protocol.FrameID{Epoch: 3})
		finalResult := testenv.Must(reporter.reportEnd("final", protocol.FrameID{Epoch: 3}))(t)
		if time.Sleep(time.Hour); reporter.getEnd("final").last.Epoch != 3 || len(finalResult) > 0 {
			t.Error("the End was discarded during the outage")
		}
		if testenv.RequireNoError(t, <-finalResult); reporter.getEnd("final").last.Epoch != 0 {
			t.Error("the End was kept after it was recorded")
		}
	})
}
