package auth

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestURLTokenIsSharedWithinAPeriodAndExpires(t *testing.T) {
	security, start := NewInsecure(), time.Date(2027, 1, 8, 20, 0, 0, 0, time.UTC)
	match := cluster.MatchRecord{Assignment: cluster.Assignment{Match: "final", Incarnation: "final@1", Epoch: 1}}
	urlToken, expiresAt, err := security.SignURLToken(&match, VerifiedToken{}, start)
	testenv.RequireNoError(t, err)
	match.Epoch++
	later, _, _ := security.SignURLToken(&match, VerifiedToken{}, start.Add(urlTokenPeriod-time.Second))
	if later != urlToken {
		t.Errorf("the URL token changed from %s to %s within its period", urlToken, later)
	}
	verified := testenv.Must(security.VerifyURLToken(urlToken, expiresAt.Add(-time.Second)))(t)
	if verified.Match.Key() != match.Incarnation {
		t.Errorf("the URL token is for %+v", verified)
	}
	_, err = security.VerifyURLToken(urlToken, start.Add(7*time.Hour))
	testenv.RequireCode(t, err, protocol.CodeUnauthorized)
	_, err = security.VerifyAssignment(PurposeRoute, urlToken)
	testenv.RequireCode(t, err, protocol.CodeForbidden)
	_, err = security.VerifyURLToken(testenv.Must(security.SignAssignment(PurposeRoute, match.Assignment))(t), start)
	testenv.RequireCode(t, err, protocol.CodeForbidden)
}

func TestURLTokenReachesAtMostTenMinutesBeyondItsToken(t *testing.T) {
	security, now := NewInsecure(), time.Date(2027, 1, 8, 20, 0, 0, 0, time.UTC)
	issueURLToken := func(match cluster.MatchRecord, tokenLifetime time.Duration) (string, time.Time) {
		urlToken, _, err := security.SignURLToken(&match, VerifiedToken{ExpiresAt: now.Add(tokenLifetime)}, now)
		testenv.RequireNoError(t, err)
		return urlToken, testenv.Must(security.VerifyURLToken(urlToken, now))(t).CaptureLimit
	}
	unfinished := []cluster.MatchRecord{{State: protocol.MatchLive}, {State: protocol.MatchEnded, Abandoned: true}}
	for _, match := range unfinished {
		urlTokens := map[string]bool{}
		for lifetime := 3 * time.Second; lifetime < time.Hour; lifetime += 7 * time.Second {
			urlToken, limit := issueURLToken(match, lifetime)
			urlTokens[urlToken] = true
			if grace := limit.Sub(now.Add(lifetime)); grace < time.Minute || grace > 10*time.Minute {
				t.Fatalf("the URL token for a token of %v reaches %v beyond it", lifetime, grace)
			}
		}
		if len(urlTokens) > 13 {
			t.Errorf("the expiries within an hour give %d URL tokens; expected one for each five minutes", len(urlTokens))
		}
	}
	first, limit := issueURLToken(cluster.MatchRecord{State: protocol.MatchEnded}, 3*time.Second)
	second, _ := issueURLToken(cluster.MatchRecord{State: protocol.MatchEnded}, time.Hour)
	if first != second || !limit.IsZero() {
		t.Errorf("a finished match has the URL tokens %s and %s, and the limit %v", first, second, limit)
	}
}
