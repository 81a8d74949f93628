package origin

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/internal/origin/replicator"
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

// startNodeWithoutEndVerdict returns the URL of an archive node that votes on starts, and calls onEnd for an End.
func startNodeWithoutEndVerdict(t *testing.T, id string, onEnd func()) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "Upgrade")
		w.Header().Set("Upgrade", nodeapi.AppendProtocol)
		w.WriteHeader(http.StatusSwitchingProtocols)
		connection, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer connection.Close()
		for receipt := (nodeapi.Receipt{Node: id, Process: "process"}); json.NewEncoder(connection).Encode(receipt) == nil; {
			if received, err := record.Read(buffered.Reader); err != nil {
				return
			} else if received.Type == record.TypeEnd {
				onEnd()
				return
			}
			receipt = nodeapi.Receipt{Verdicts: []nodeapi.Verdict{nodeapi.VerdictSynced}}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestProbeReadsAnEndBeforeAnyArchiveNodeHasIt(t *testing.T) {
	reported, probed := make(chan protocol.FrameID, 1), make(chan protocol.FrameID, 1)
	ends := &endReporter{ctx: t.Context(), endMatch: func(_ context.Context, _ cluster.MatchKey, last protocol.FrameID) error {
		reported <- last
		return nil
	}}
	ctx, leaveOrigin := context.WithCancel(t.Context())
	defer leaveOrigin()
	probeEnd := sync.OnceFunc(func() {
		probed <- ends.getEnd("final").last
		leaveOrigin()
	})
	assignment, view := cluster.Assignment{Match: "final", Epoch: 1}, &cluster.View{Nodes: map[string]cluster.Node{}}
	var members []cluster.Member
	for _, id := range []string{"a", "b"} {
		members = append(members, cluster.Member{Node: id, Process: "process"})
		view.Nodes[id] = cluster.Node{ID: id, Role: cluster.RoleArchive, InternalURL: startNodeWithoutEndVerdict(t, id, probeEnd)}
	}
	assignment.Ledgers = assignment.Ledgers.Append(1, 0, members)
	saver := replicator.New(replicator.Config{View: func() *cluster.View { return view }, Logger: slog.New(slog.DiscardHandler)})
	defer saver.Close()
	peer := &encoderPeer{
		origin: &origin{ends: ends}, match: &match{state: ingest.NewMatch("origin-0", nil)}, key: "final", assignment: assignment,
	}
	last := protocol.FrameID{Epoch: 1, Sequence: 7}
	err := peer.commitEnd(ctx, saver.Open(assignment, protocol.StreamConfig{}, 0, 0, replicator.Hooks{}), protocol.End{Last: last})
	testenv.RequireErrorContains(t, err, context.Canceled.Error())
	if actual := []protocol.FrameID{<-probed, <-reported}; actual[0] != last || actual[1] != last {
		t.Errorf("the probe and the coordinator got %v; expected %v", actual, last)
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
		finalResult := testenv.Must(reporter.reportEnd("final", protocol.FrameID{Epoch: 3}, true))(t)
		if time.Sleep(time.Hour); reporter.getEnd("final").last.Epoch != 3 || len(finalResult) > 0 {
			t.Error("the End was discarded during the outage")
		}
		if testenv.RequireNoError(t, <-finalResult); reporter.getEnd("final").getUnansweredFrame().Epoch != 0 {
			t.Error("probes read the End after it was recorded")
		}
		for _, later := range []struct {
			delay         time.Duration
			expectedEpoch uint32
		}{{recordedEndLifetime, 3}, {time.Second, 0}} {
			time.Sleep(later.delay)
			reporter.addEnd("other", protocol.FrameID{Epoch: 1})
			testenv.Must(reporter.reportEnd("other", protocol.FrameID{Epoch: 1}, true))(t)
			if epoch := reporter.getEnd("final").last.Epoch; epoch != later.expectedEpoch {
				t.Errorf("the reporter has epoch %d after a further %v; expected %d", epoch, later.delay, later.expectedEpoch)
			}
		}
	})
}

func TestUnsavedEndIsRefusedOnceTheMatchHasArchiveNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var outageEnd time.Time
		ends := &endReporter{ctx: t.Context(), endUnrecordedMatch: func(context.Context, cluster.MatchKey, protocol.FrameID) error {
			if time.Now().Before(outageEnd) {
				return protocol.Errorf(protocol.CodeUnavailable, "no quorum")
			}
			return protocol.Errorf(protocol.CodeStaleRevision, "adopted")
		}}
		// The match has no stream, so an End that reached its viewers would panic.
		peer := &encoderPeer{
			origin: &origin{ends: ends}, match: &match{state: ingest.NewMatch("origin-0", nil)},
			key: "final", assignment: cluster.Assignment{Match: "final", Epoch: 1},
		}
		last := protocol.FrameID{Epoch: 1, Sequence: 7}
		testenv.RequireCode(t, peer.commitEnd(t.Context(), nil, protocol.End{Last: last}), protocol.CodeUnavailable)

		outageEnd = time.Now().Add(time.Minute)
		ends.addEnd("final", last)
		testenv.RequireCode(t, <-testenv.Must(ends.reportEnd("final", last, false))(t), protocol.CodeUnavailable)
		if held := ends.getEnd("final").last; held.Epoch != 0 {
			t.Errorf("the origin holds the refused End %v", held)
		}
	})
}
