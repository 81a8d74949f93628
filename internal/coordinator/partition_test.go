package coordinator

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// startSweeper returns a sweeper beside the coordinator's own, which ends nothing within the fixture's timeout of an hour.
func (f *fixture) startSweeper() *abandonSweeper {
	started, _ := f.serversByID.Load("coordinator-0")
	return &abandonSweeper{server: started.(*server)}
}

// sweepUntil returns the idle time of match final after the first sweep in which that satisfies isExpected.
func (f *fixture) sweepUntil(sweeper *abandonSweeper, description string, isExpected func(before, after time.Duration) bool) (idleTime time.Duration) {
	f.t.Helper()
	epoch := matchEpoch{f.getRecord(0, "final").Key(), 1}
	f.waitForCondition(description, func() bool {
		before := sweeper.idleTimes[epoch]
		sweeper.sweepMatches(f.t.Context())
		idleTime = sweeper.idleTimes[epoch]
		return isExpected(before, idleTime)
	})
	return idleTime
}

func TestWriteOfARecordKeepsItsIdleTime(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	f.startMatch(0, "final")
	sweeper := f.startSweeper()
	f.sweepUntil(sweeper, "a write keeps the idle time", func(before, after time.Duration) bool {
		if match, err := f.lastStore.GetMatch(t.Context(), "final"); err == nil {
			_, _ = f.lastStore.PutMatch(t.Context(), match) // a conflict is another write
		}
		return before >= 5*sweepInterval && after > before
	})
}

func TestIdleTimeAdvancesOnlyOnEvidenceOfSilence(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	grant := f.startMatch(0, "final")
	sweeper, key := f.startSweeper(), f.getRecord(0, "final").Key()
	f.sweepUntil(sweeper, "the match is idle", func(_, after time.Duration) bool { return after > 0 })

	standby := f.agents[grant.Origins[len(grant.Origins)-1].Node]
	standby.SetLoadSource(func() cluster.Load { return cluster.Load{Matches: []cluster.MatchLoad{{Match: "final", Key: key}}} })
	f.waitForCondition("a standby's report of frames counts", func() bool { return sweeper.server.nodes.Load().listPublishingMatches()[key] })

	for _, origin := range grant.Origins { // the fixture's archive nodes answer no query
		f.stopAndWaitUntilDead(origin.Node)
	}
	for range 3 {
		sweeper.idleTimes = map[matchEpoch]time.Duration{{key, 1}: sweepInterval}
		f.sweepUntil(sweeper, "the idle time stays without any answer", func(before, after time.Duration) bool {
			return before == sweepInterval && after == before
		})
	}
}

func TestInterruptedMatchGetsAReplacementOrigin(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 3, Relays: 1}, Config{AbandonTimeout: minAbandonTimeout})
	grant := f.startMatch(0, "final")
	f.waitForCondition("the match is interrupted", func() bool { return f.getRecord(0, "final").Abandoned })
	f.stopAndWaitUntilDead(grant.Origins[0].Node)
	f.waitForCondition("the encoder gets a third origin", func() bool {
		return len(testenv.Must(fetchReply[protocol.OriginList](f, 0, http.MethodGet, "/v1/matches/final/origins?grant_id="+grant.ID))(t).Origins) == 3
	})
}

func TestOriginListWithoutAQuorumIsStale(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{AbandonTimeout: time.Hour})
	f.startMatch(0, "final")
	f.waitForCondition("the cache has the match", func() bool { return slices.Contains(f.listMatchIDs(0, ""), "final") })
	request := testenv.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.coordinators[0].PublicURL+"/v1/matches/final/origins", nil))(t)
	request.Header.Set("Authorization", "Bearer "+f.adminToken)
	f.stopNodes("coordinator-1", "coordinator-2")
	f.waitForCondition("the answer has "+protocol.StaleHeader, func() bool {
		response, err := f.httpClient.Do(request)
		return err == nil && response.Body.Close() == nil && response.Header.Get(protocol.StaleHeader) != ""
	})
}

func TestEncoderThatSavesIsNotReplacedWhileItsOriginsAreCutOff(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3}, Config{AbandonTimeout: time.Hour})
	f.serveGrowingReplicas()
	f.startMatch(0, "saving")
	f.stopAndWaitUntilDead("origin-0")
	f.waitForCondition("the archive nodes refuse the takeover", func() bool {
		err := f.callAPI(0, http.MethodPost, "/v1/matches/saving/publish", nil)
		if err == nil {
			t.Fatal("a second encoder has got the match")
		}
		return strings.Contains(err.Error(), "an encoder is saving frames")
	})
}

// The origin that answers has never had the encoder, as one that the coordinators have added.
func TestOriginWithoutTheEncoderProvesNoSilence(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 2, Relays: 1, Archives: 3}, Config{AbandonTimeout: time.Hour})
	f.serveGrowingReplicas()
	f.stopAndWaitUntilDead(f.startMatch(0, "saving").Origins[0].Node)
	s, match := f.startSweeper().server, f.getRecord(0, "saving")
	requireEqual(t, "hasOnlyReportingOrigins", s.nodes.Load().hasOnlyReportingOrigins(&match.Assignment), false)
	evidence := grant.Evidence{Origins: []grant.OriginEvidence{{}, {Status: &protocol.EncoderStatus{Epoch: 1}}}}
	requireEqual(t, "hasConnectedOrigin", hasConnectedOrigin(evidence, 1), false)
	evidence.Origins[1].Status.ConnectedEpoch = 1 // as a standby that has lost the encoder
	f.waitForCondition("the archive nodes show the encoder", func() bool {
		return isEncoderActive(s.checkUnprobedEncoder(t.Context(), match, evidence))
	})
}
