package coordinator

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var singleSpec = localcluster.Spec{Coordinators: 1, Origins: 2, Relays: 2, Archives: 3}

func (f *fixture) setEncoderStatus(origin string, status protocol.EncoderStatus) {
	f.withState(func() { f.encoderStatus[origin] = status })
}

func (f *fixture) reportPublishing(origin string, matches ...string) {
	var load cluster.Load
	for _, match := range matches {
		load.Matches = append(load.Matches, cluster.MatchLoad{Match: match, Key: f.getRecord(0, match).Key(), Publishing: true})
	}
	f.agents[origin].SetLoadSource(func() cluster.Load { return load })
}

func TestRestartedEncoderGetsFencedEpochDespitePartitionedOrigin(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	first := f.startMatch(0, "a")
	active, standby := first.Origins[0].Node, first.Origins[1].Node
	requireEqual(t, "grant of a repeated request", f.startMatch(0, "a"), first)

	f.setEncoderStatus(standby, protocol.EncoderStatus{Epoch: 1, Publishing: true, LastTimestamp: 5e6})
	_, err := f.requestGrant("a")
	testenv.RequireCode(t, err, protocol.CodeEncoderActive)
	testenv.RequireCode(t, f.callAPI(0, http.MethodDelete, "/v1/matches/a", nil), protocol.CodeEncoderActive)
	f.withState(func() { requireEqual(t, "fenced epoch after a refusal", f.fencedEpoch, 0) })

	f.setEncoderStatus(standby, protocol.EncoderStatus{Epoch: 1, LastTimestamp: 5e6})
	f.withState(func() { f.partitionedOrigin, f.savedTimestamp = active, 90e6 })
	second := testenv.Must(f.requestGrant("a"))(t)
	requireEqual(t, "epoch", second.Epoch, 2)
	requireEqual(t, "origins", second.Origins, []protocol.Endpoint{first.Origins[1], first.Origins[0]})
	requireEqual(t, "timestamp base", second.TimestampBase.Duration().Truncate(time.Second), 91*time.Second)
	f.withState(func() {
		requireEqual(t, "fenced epoch", f.fencedEpoch, 1)
		requireEqual(t, "epoch at the reachable origin", f.encoderStatus[standby].Epoch, 2)
	})
	testenv.RequireCode(t, f.agents[active].EndMatch(t.Context(), f.getRecord(0, "a").Key(), lastFrame), protocol.CodeEncoderReplaced)
}

func TestEndThatOnlyTheArchiveHoldsPreventsANewEpoch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	f.setEncoderStatus(f.startMatch(0, "a").Origins[0].Node, protocol.EncoderStatus{Epoch: 1, LastTimestamp: 1})
	for _, fenceError := range []error{protocol.Errorf(protocol.CodeMatchEnded, "ended"), nil} {
		f.withState(func() { f.fenceError, f.archivedEnds = fenceError, []string{"a"} })
		_, err := f.requestGrant("a")
		testenv.RequireCode(t, err, protocol.CodeMatchEnded)
		requireEqual(t, "last sequence", f.getRecord(0, "a").LastSequence, lastFrame.Sequence)
	}
}

func TestNewEpochDuringAnArchiveOutageNeedsEveryOriginToRuleOutAnEnd(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	instance := f.agents["origin-0"].Instance()
	for match, test := range map[string]struct {
		status        protocol.EncoderStatus
		partitionedID string
		onFence       func(*protocol.EncoderStatus)
		expectedCode  protocol.ErrorCode
		expectedEpoch uint32 // at origin-1
	}{
		"same-process":        {status: protocol.EncoderStatus{Instance: instance}, expectedEpoch: 2},
		"encoder-reconnected": {status: protocol.EncoderStatus{Instance: instance + 1, ConnectedEpoch: 1}, expectedEpoch: 2},
		"restarted":           {status: protocol.EncoderStatus{Instance: instance + 1}, expectedCode: protocol.CodeUnavailable, expectedEpoch: 1},
		"earlier-release":     {expectedCode: protocol.CodeUnavailable, expectedEpoch: 1},
		"unreachable": {
			status: protocol.EncoderStatus{Instance: instance}, partitionedID: "origin-0", expectedCode: protocol.CodeUnavailable, expectedEpoch: 1,
		},
		"ended": {status: protocol.EncoderStatus{Instance: instance, EndedEpoch: 1}, expectedCode: protocol.CodeMatchEnded, expectedEpoch: 1},
		"ended-after-the-first-probe": {
			status: protocol.EncoderStatus{Instance: instance}, onFence: func(status *protocol.EncoderStatus) { status.EndedEpoch = 1 },
			expectedCode: protocol.CodeMatchEnded, expectedEpoch: 2,
		},
	} {
		t.Log("match", match)
		f.startMatch(0, match)
		test.status.Epoch = 1
		f.setEncoderStatus("origin-0", test.status)
		f.setEncoderStatus("origin-1", protocol.EncoderStatus{Epoch: 1, ConnectedEpoch: 1, LastTimestamp: 1})
		f.withState(func() {
			f.fenceError, f.partitionedOrigin, f.onFence = errors.New("no quorum"), test.partitionedID, test.onFence
		})
		testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/"+match+"/publish", nil), test.expectedCode)
		requireEqual(t, "match has ended", f.getRecord(0, match).State == protocol.MatchEnded, test.expectedCode == protocol.CodeMatchEnded)
		f.withState(func() { requireEqual(t, "epoch at origin-1", f.encoderStatus["origin-1"].Epoch, test.expectedEpoch) })
	}
}

func TestEndThatOnlyTheArchiveHoldsStopsTickets(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	f.startMatch(0, "ended")
	f.startMatch(0, "idle")
	f.withState(func() { f.archivedEnds = []string{"ended"} })
	f.waitForCondition("only the idle match is live", func() bool { return slices.Equal(f.listMatchIDs(0, ""), []string{"idle"}) })
	testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/ended/watch", nil), protocol.CodeMatchEnded)
	requireEqual(t, "abandoned", f.getRecord(0, "ended").Abandoned, false)
	requireEqual(t, "last sequence", f.getRecord(0, "ended").LastSequence, lastFrame.Sequence)
}

func TestNewEpochReplacesOnlyDeadOrigins(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 3, Relays: 1, Archives: 4}, Config{})
	f.startMatch(0, "a")
	before := f.getRecord(0, "a")
	f.stopAndWaitUntilDead(before.Origins[0])
	f.setEncoderStatus(before.Origins[1], protocol.EncoderStatus{Epoch: 1, LastTimestamp: 1})
	testenv.Must(f.requestGrant("a"))(t)
	after := f.getRecord(0, "a")
	requireEqual(t, "origins", after.Origins, []string{before.Origins[1], "origin-2"})
	requireEqual(t, "archives", after.Archives, before.Archives)
	requireEqual(t, "each epoch has its own nonce", before.Nonce != 0 && after.Nonce != before.Nonce, true)
}

func TestUnsavedEndDoesNotEndAMatchWithArchiveNodes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	f.startMatch(0, "a")
	origin, key := f.agents["origin-0"], f.getRecord(0, "a").Key()
	testenv.RequireCode(t, origin.EndUnrecordedMatch(t.Context(), key, lastFrame), protocol.CodeStaleRevision)
	requireEqual(t, "state", f.getRecord(0, "a").State, protocol.MatchLive)
	testenv.RequireNoError(t, origin.EndMatch(t.Context(), key, lastFrame))
	testenv.RequireCode(t, origin.EndUnrecordedMatch(t.Context(), key, lastFrame), protocol.CodeStaleRevision)
}

func TestMatchLifeCycleSurvivesRestart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	for _, match := range []string{"a", "b", "c", "d", "e"} {
		f.startMatch(0, match)
	}
	for _, match := range []string{"b", "b", "c", "e"} {
		testenv.RequireNoError(t, f.agents["origin-0"].EndMatch(t.Context(), f.getRecord(0, match).Key(), lastFrame))
	}
	testenv.RequireNoError(t, f.callAPI(0, http.MethodDelete, "/v1/matches/c", nil))
	testenv.RequireNoError(t, f.callAPI(0, http.MethodDelete, "/v1/matches/c", nil))
	testenv.RequireNoError(t, f.agents["origin-0"].EndMatch(t.Context(), f.getRecord(0, "c").Key(), lastFrame))
	f.stopNodes("coordinator-0")
	f.startNodes("coordinator-0")

	requireEqual(t, "last sequence", f.getRecord(0, "b").LastSequence, lastFrame.Sequence)
	requireEqual(t, "all matches", f.listMatchIDs(0, "state=all&limit=3"), []string{"a", "b", "d", "e"})
	requireEqual(t, "live matches", f.listMatchIDs(0, "limit=1"), []string{"a", "d"})
	requireEqual(t, "ended matches", f.listMatchIDs(0, "state=ended&limit=1"), []string{"b", "e"})
	for _, path := range []string{"b/watch", "b/publish", "c/watch", "c/publish"} {
		testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/"+path, nil), protocol.CodeMatchEnded)
	}
	f.waitForCondition("the restarted coordinator is in contact with relay-0", func() bool { return f.findNodeStatus("relay-0").Ready })
	testenv.RequireNoError(t, f.callAPI(0, http.MethodGet, "/v1/matches/b/replay-ticket", nil))
	testenv.RequireCode(t, f.callAPI(0, http.MethodGet, "/v1/matches/c/replay", nil), protocol.CodeUnknownMatch)
	records := testenv.Must(f.agents["archive-1"].ListArchiveMatches(t.Context(), "archive-1", ""))(t).Records
	requireEqual(t, "count of the records that an empty node lacks", len(records), 4)
}

func TestMatchWithoutEncoderIsAbandonedAndCanReturn(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: minAbandonTimeout})
	f.reportPublishing("origin-0", f.startMatch(0, "published").Match)
	for _, match := range []string{"restarted", "resumed"} {
		f.startMatch(0, match)
	}
	f.waitForCondition("only the published match is live", func() bool { return slices.Equal(f.listMatchIDs(0, ""), []string{"published"}) })
	requireEqual(t, "abandoned", f.getRecord(0, "resumed").Abandoned, true)

	requireEqual(t, "epoch", testenv.Must(f.requestGrant("restarted"))(t).Epoch, 2)
	f.reportPublishing("origin-0", "published", "restarted", "resumed")
	f.waitForCondition("all matches are live", func() bool { return len(f.listMatchIDs(0, "")) == 3 })
	requireEqual(t, "epoch", f.getRecord(0, "resumed").Epoch, 1)
}

func TestRemovedArchiveIsReplacedInEveryMatch(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 4}, Config{})
	var before []cluster.MatchRecord
	for index := range 8 {
		before = append(before, f.getRecord(0, f.startMatch(0, fmt.Sprint("match-", index)).Match))
	}
	testenv.RequireNoError(t, f.agents["origin-0"].EndMatch(t.Context(), f.getRecord(0, "match-0").Key(), lastFrame))
	testenv.RequireErrorContains(t, f.callAPI(0, http.MethodDelete, "/v1/nodes/archive-0", nil), "is live")
	f.stopAndWaitUntilDead("archive-0")
	testenv.RequireErrorContains(t, f.callAPI(0, http.MethodDelete, "/v1/nodes/archive-0", nil), "unavailable: the copies of 6 matches on")
	testenv.RequireNoError(t, f.callAPI(0, http.MethodDelete, "/v1/nodes/archive-0?accept_data_loss=true", nil))

	for _, old := range before {
		f.waitForCondition(old.Match+" is reassigned", func() bool { return !slices.Contains(f.getRecord(0, old.Match).Archives, "archive-0") })
		record := f.getRecord(0, old.Match)
		requireEqual(t, "archives", slices.Sorted(slices.Values(record.Archives)), []string{"archive-1", "archive-2", "archive-3"})
		isMoved := slices.Contains(old.Archives, "archive-0")
		requireEqual(t, "has a later version", record.Version > old.Version, isMoved)
	}
	f.waitForCondition("the node has left the views", func() bool { return f.agents["relay-0"].View().Nodes["archive-0"].ID == "" })
	heartbeat := membership.Heartbeat{NodeStatus: cluster.NodeStatus{Node: cluster.Node{ID: "archive-0"}}}
	err := httpapi.CallJSON(t.Context(), f.httpClient, http.MethodPost, f.formatInternalURL(membership.HeartbeatPath), heartbeat, nil)
	testenv.RequireErrorContains(t, err, "was removed")

	f.stopAndWaitUntilDead("archive-1")
	testenv.RequireErrorContains(t, f.callAPI(0, http.MethodDelete, "/v1/nodes/archive-1", nil), "start its replacement first")
	f.stopNodes("coordinator-0")
	f.startNodes("coordinator-0")
	f.startMatch(0, "late")
	requireEqual(t, "third archive node while it is down", f.getRecord(0, "late").Archives[2], "archive-1")
}

func TestVerifiedEpochInvalidatesAnEarlierFence(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3}, Config{})
	f.startMatch(0, "a")
	f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 1, ConnectedEpoch: 1, LastTimestamp: 1})
	key := f.getRecord(0, "a").Key()
	var verifyErrors []error
	fenceCount := 0
	f.withState(func() {
		f.fenceError, f.onFence = errors.New("no quorum"), func(*protocol.EncoderStatus) {
			if fenceCount++; fenceCount == 1 {
				verifyErrors = append(verifyErrors, f.agents["origin-0"].VerifyEpoch(t.Context(), key, 1))
			}
		}
	})
	testenv.Must(f.requestGrant("a"))(t)
	f.withState(func() {
		requireEqual(t, "results of VerifyEpoch", verifyErrors, []error{nil})
		requireEqual(t, "fence count", fenceCount, 2)
	})
	testenv.RequireCode(t, f.agents["origin-0"].VerifyEpoch(t.Context(), key, 1), protocol.CodeEncoderReplaced)
}
