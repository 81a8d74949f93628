package auth

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestRevocationStopsOnlyTheViewingOfItsSubject(t *testing.T) {
	f, now := newFixture(t), time.Now()
	list := &revocation.List{EndTimes: map[revocation.SubjectHash]int64{
		revocation.HashSubject("42"): now.Add(time.Hour).Unix(), revocation.HashSubject("expired"): now.Unix(),
	}}
	f.relay.SetRevocationSource(func() *revocation.List { return list })
	signToken := func(subject string) string {
		return f.signClaims(t, `{"scope":"admin","match":"*","exp":9e9,"sub":`+subject+`}`)
	}
	for subject, expected := range map[string]protocol.ErrorCode{
		`"42"`: protocol.CodeRevoked, `42`: protocol.CodeRevoked, `"420"`: "", `"expired"`: "", `null`: "", `["42"]`: "",
	} {
		token := signToken(subject)
		testenv.RequireCode(t, f.relay.VerifyToken(token, ScopeWatch, "final"), expected)
		testenv.RequireCode(t, f.relay.VerifyToken(token, ScopeReplay, "final"), expected)
		testenv.RequireNoError(t, f.relay.VerifyToken(token, ScopePublish, "final"))
		testenv.RequireNoError(t, f.relay.VerifyToken(token, ScopeAdmin, AnyMatch))

		verified := testenv.Must(f.coordinator.AuthorizeToken(token, "final", ScopeReplay))(t)
		urlToken, _, err := f.coordinator.SignURLToken(new(cluster.MatchRecord), verified, now)
		testenv.RequireNoError(t, err)
		_, err = f.relay.VerifyURLToken(urlToken, now)
		testenv.RequireCode(t, err, expected)
	}

	list = nil
	testenv.RequireCode(t, f.relay.VerifyToken(signToken(`"420"`), ScopeWatch, "final"), protocol.CodeUnavailable)
	testenv.RequireNoError(t, f.relay.VerifyToken(signToken(`null`), ScopeWatch, "final"))
}
