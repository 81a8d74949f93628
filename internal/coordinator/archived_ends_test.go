package coordinator

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// endQueryRecorder records the matches that FindEndedMatches is asked about.
type endQueryRecorder struct {
	*fixture
	isQueried map[string]bool
}

func (r endQueryRecorder) FindEndedMatches(_ context.Context, matches []cluster.Assignment) map[string]protocol.FrameID {
	for _, match := range matches {
		r.isQueried[match.Match] = true
	}
	return nil
}

func TestArchivedEndIsLeftToAnOriginThatIsStillSaving(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	var origin cluster.NodeStatus
	for _, id := range []string{"unsaved", "saved"} {
		f.startMatch(0, id)
		load := cluster.MatchLoad{Match: id, Key: f.getRecord(0, id).Key(), Publishing: true, Silent: true, Unsaved: id == "unsaved"}
		origin.Load.Matches = append(origin.Load.Matches, load)
	}
	recorder := endQueryRecorder{f, map[string]bool{}}
	s := &server{store: f.lastStore, fencer: recorder}
	report := membership.Report{ReceivedAt: clock.Now() + time.Hour} // current for the whole test
	report.Live = true
	s.nodes.Store(&nodeTable{
		reports: map[string]membership.Report{origin.ID: report},
		byRole:  map[cluster.Role][]cluster.NodeStatus{cluster.RoleOrigin: {origin}},
	})
	f.waitForCondition("the saved match is queried", func() bool {
		s.recordArchivedEnds(t.Context())
		return recorder.isQueried["saved"]
	})
	requireEqual(t, "the unsaved match is queried", recorder.isQueried["unsaved"], false)
}

// Under overload, these queries would delay the next heartbeats further.
func TestLateHeartbeatOfAnOriginCausesNoQueryOfItsMatches(t *testing.T) {
	t.Parallel()
	matchStore, _ := storetest.Start(t, 8<<20)
	for _, origin := range []string{"late", "down"} { // in this order, so that the first is not younger
		var match store.Match
		match.Match, match.State, match.Origins = origin, protocol.MatchLive, []string{origin}
		testenv.Must(matchStore.PutMatch(t.Context(), match))(t)
	}
	recorder := endQueryRecorder{isQueried: map[string]bool{}}
	s := &server{store: matchStore, fencer: recorder}
	var late membership.Report
	late.Live = true
	table := &nodeTable{reports: map[string]membership.Report{"late": late}}
	s.nodes.Store(table)
	testenv.WaitUntil(t, testTimeout, func() error {
		if s.recordArchivedEnds(t.Context()); !recorder.isQueried["down"] {
			return errors.New("the match of the origin that is down is not queried")
		}
		return nil
	})
	requireEqual(t, "the match of the late origin is queried for its End", recorder.isQueried["late"], false)
	sweeper := abandonSweeper{server: s}
	s.archiveClient = nodeapi.NewClient(func() *cluster.View { return &table.archiveView }, nil)
	sweeper.listSavingMatches(t.Context(), table, nil)
	requireEqual(t, "matches queried for frames", slices.Collect(maps.Keys(sweeper.lastFrames)), []cluster.MatchKey{"down"})
}

// The End of a request to end the match is on one node, and no other answers.
func TestForcedEndOnOneArchiveNodeIsNotRecorded(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	f.startMatch(0, "forced")
	f.withState(func() { f.recordError = errors.New("the node does not answer") })
	testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/forced/end", nil), protocol.CodeUnavailable)
	f.withState(func() { f.archivedEnds = []string{"forced", "first", "second"} })
	for _, id := range []string{"first", "second"} { // the sweep that ends the first may have begun too early
		f.startMatch(0, id)
		f.waitForCondition(id+" has ended", func() bool { return f.getRecord(0, id).State == protocol.MatchEnded })
	}
	testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/forced/end", nil), protocol.CodeUnavailable)
}
