package coordinator

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const delayedPublishPath = "/v1/matches/final/publish?delay_ms="

func startDelayedFixture(t *testing.T, delayMillis string, abandonTimeout time.Duration) (*fixture, protocol.Grant) {
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 4, Relays: 1, Archives: 3}, Config{AbandonTimeout: abandonTimeout})
	return f, testenv.Must(fetchReply[protocol.Grant](f, 0, http.MethodPost, delayedPublishPath+delayMillis+"&request_id=first"))(t)
}

// getSpectatorRoute describes the stored record, so no cache can hide a change.
func (f *fixture) getSpectatorRoute() string {
	started, _ := f.serversByID.Load("coordinator-0")
	s := started.(*server)
	return testenv.Must(s.describeSignedMatch(s.nodes.Load(), new(f.getRecord(0, "final"))))(f.t).Route
}

func TestSpectatorRouteRevealsNeitherANewEncoderNorTheEnd(t *testing.T) {
	t.Parallel()
	f, first := startDelayedFixture(t, "600000", time.Hour)
	f.stopAndWaitUntilDead(first.Origins[0].Node)
	f.waitForCondition("the match has a third origin", func() bool {
		return len(testenv.Must(fetchReply[protocol.OriginList](f, 0, http.MethodGet, "/v1/matches/final/origins?grant_id="+first.ID))(t).Origins) == 3
	})
	expected := f.getSpectatorRoute()
	f.waitForCondition("another encoder has epoch 2", func() bool {
		next, err := fetchReply[protocol.Grant](f, 0, http.MethodPost, delayedPublishPath+"600000&request_id=second")
		return err == nil && next.Epoch == 2
	})
	requireEqual(t, "origin count of the new encoder", len(f.getRecord(0, "final").Origins), 2)
	requireEqual(t, "route after the takeover", f.getSpectatorRoute(), expected)
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/matches/final/end"))
	requireEqual(t, "state", f.getRecord(0, "final").State, protocol.MatchEnded)
	requireEqual(t, "route after the end", f.getSpectatorRoute(), expected)
}

func TestWithheldEndGetsAReplacementOrigin(t *testing.T) {
	t.Parallel()
	f, first := startDelayedFixture(t, "600000", time.Hour)
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/matches/final/end"))
	for _, origin := range first.Origins {
		f.stopAndWaitUntilDead(origin.Node)
	}
	f.waitForCondition("the ended match has the two other origins", func() bool {
		origins := slices.Sorted(slices.Values(f.getRecord(0, "final").Origins))
		return slices.Equal(origins, []string{"origin-0", "origin-1", "origin-2", "origin-3"})
	})
}

func TestEndOfAReleasedInterruptionIsNotWithheld(t *testing.T) {
	t.Parallel()
	f, _ := startDelayedFixture(t, "600000", 2*time.Second)
	f.waitForCondition("the interruption is released", func() bool {
		match, err := f.lastStore.GetMatch(t.Context(), "final")
		if err == nil && match.Abandoned {
			match.ReleasedEnd, match.IsInterruptionSettled = match.EndedAt, true // as ten minutes later
			_, err = f.lastStore.PutMatch(t.Context(), match)
		}
		return err == nil && match.Abandoned
	})
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/matches/final/end"))
	if match := f.getRecord(0, "final"); !match.IsFinished() || match.IsWithholding() {
		t.Errorf("the record is %+v; expected a finished match whose end is released", match)
	}
}

func TestUndecidedInterruptionIsReleasedButNotSettled(t *testing.T) {
	t.Parallel()
	f, _ := startDelayedFixture(t, "600000", time.Hour)
	started, _ := f.serversByID.Load("coordinator-0")
	s := started.(*server)
	releaseInterruption := func(openLedgerCount uint32) (released cluster.MatchRecord) { // the fixture's archive nodes answer no query, so nothing decides a ledger
		f.waitForCondition("the cache has the interruption", func() bool {
			if ends := s.listWithheldEnds(); len(ends) == 1 && len(ends[0].Record.Ledgers.Open) == int(openLedgerCount) {
				return true
			}
			if match, err := s.store.GetMatch(t.Context(), "final"); err == nil {
				match.State, match.Abandoned, match.EndedAt, match.Ledgers.Open = protocol.MatchEnded, true, match.StartedAt, nil
				match.ReleasedEnd = time.Time{}
				for index := range openLedgerCount {
					match.Ledgers.Open = append(match.Ledgers.Open, cluster.Ledger{
						LedgerID: cluster.LedgerID{Epoch: 1, Number: index + 1, Nonce: 1},
						Members:  []cluster.Member{{Node: "archive-0"}, {Node: "archive-1"}, {Node: "archive-2"}},
					})
				}
				_, _ = s.store.PutMatch(t.Context(), match) // the next attempt follows a conflict
			}
			return false
		})
		releaser := endReleaser{server: s}
		f.waitForCondition("the interruption is released", func() bool {
			for end := range releaser.seenTimes {
				releaser.seenTimes[end] -= protocol.MaxDelay
			}
			releaser.releaseDueEnds(t.Context())
			released = f.getRecord(0, "final")
			return !released.IsEndWithheld()
		})
		return released
	}
	requireEqual(t, "IsInterruptionSettled before the decision", releaseInterruption(2).IsInterruptionSettled, false)
	requireEqual(t, "IsInterruptionSettled after it", releaseInterruption(1).IsInterruptionSettled, true)
}
