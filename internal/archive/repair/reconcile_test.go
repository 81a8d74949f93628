package repair

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
)

func TestMatchThatAnotherRoundIsRepairingIsRequestedAgain(t *testing.T) {
	repairer, match := New(Config{}), cluster.MatchRecord{Assignment: cluster.Assignment{Match: "m"}}
	repairer.inProgress.Store(match.Key(), struct{}{})
	current := repairer.newRound()
	current.recordResult(match.Key(), current.reconcileMatch(t.Context(), &match, nil))
	if _, isRequested := repairer.requests.matches[match.Key()]; !isRequested {
		t.Errorf("the requested matches are %v; expected %s", repairer.requests.matches, match.Key())
	}
}
