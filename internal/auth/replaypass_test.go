package auth

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestReplayPassIsSharedWithinAPeriodAndExpires(t *testing.T) {
	security, start := NewInsecure(), time.Date(2027, 1, 8, 20, 0, 0, 0, time.UTC)
	match := cluster.Assignment{Match: "final", Incarnation: "final@1", Epoch: 1}
	pass, expiresAt, err := security.SignReplayPass(&match, start)
	testenv.RequireNoError(t, err)
	match.Epoch++
	if later, _, _ := security.SignReplayPass(&match, start.Add(passPeriod-time.Second)); later != pass {
		t.Errorf("the pass changed from %s to %s within its period", pass, later)
	}
	if verified := testenv.Must(security.VerifyReplayPass(pass, expiresAt.Add(-time.Second)))(t); verified.Key != match.Incarnation {
		t.Errorf("the pass is for %+v", verified)
	}
	_, err = security.VerifyReplayPass(pass, start.Add(7*time.Hour))
	testenv.RequireCode(t, err, protocol.CodeUnauthorized)
	_, err = security.VerifyAssignment(PurposeRoute, pass)
	testenv.RequireCode(t, err, protocol.CodeForbidden)
	_, err = security.VerifyReplayPass(testenv.Must(security.SignAssignment(PurposeRoute, match))(t), start)
	testenv.RequireCode(t, err, protocol.CodeForbidden)
}
