package coordinator

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestRevocationsMakeRoomOnlyByExpiry(t *testing.T) {
	now, stored := time.Unix(1e9, 0), map[revocation.SubjectHash]protocol.Revocation{}
	setRevocation := func(subject string, remaining time.Duration) {
		stored[revocation.HashSubject(subject)] = protocol.Revocation{Subject: subject, Until: now.Add(remaining)}
	}
	for index := range protocol.MaxRevocationCount {
		setRevocation(fmt.Sprint(index), time.Hour)
	}
	added, extended := protocol.Revocation{Subject: "new", Until: now.Add(time.Hour)}, protocol.Revocation{Subject: "7", Until: now.Add(time.Hour)}
	_, err := planRevocationChanges(stored, added, now)
	testenv.RequireErrorContains(t, err, "10000 subjects are already revoked")
	requirePlan := func(expected ...protocol.Revocation) {
		t.Helper()
		requireEqual(t, "changes", testenv.Must(planRevocationChanges(stored, expected[0], now))(t), expected)
	}
	requirePlan(extended)
	requirePlan(protocol.Revocation{Subject: "absent"})

	setRevocation("1", -time.Minute)
	setRevocation("2", -time.Hour)
	requirePlan(extended)
	requirePlan(added, protocol.Revocation{Subject: "2"})
	setRevocation("3", -2*expiredRevocationRetention)
	setRevocation("7", -2*expiredRevocationRetention)
	requirePlan(extended, protocol.Revocation{Subject: "3"})
}

func TestRevocationSurvivesLateRequestsAndTheLossOfTheQuorum(t *testing.T) {
	f := startFixture(t, localcluster.Spec{Coordinators: 3, Origins: 1, Relays: 1, TLS: true}, Config{})
	adminClient := testenv.Must(f.layout.NewClient())(t)
	defer adminClient.Close()
	const liftPath = protocol.RevocationsPath + "?subject=42&if_revision="
	_, err := fetchReply[any](f, 0, http.MethodDelete, liftPath+protocol.UnknownRevision)
	testenv.RequireCode(t, err, protocol.CodeStaleRevision)
	lateRevision := protocol.AsError(err).Revision

	err = adminClient.RevokeSubject(t.Context(), protocol.Revocation{Subject: "42", Until: time.Now()})
	testenv.RequireErrorContains(t, err, "must be after")
	testenv.WaitUntil(t, testTimeout, func() error {
		return adminClient.RevokeSubject(t.Context(), protocol.Revocation{Subject: "42", Until: time.Now().Add(time.Hour)})
	})
	_, err = fetchReply[any](f, 1, http.MethodDelete, liftPath+lateRevision)
	testenv.RequireCode(t, err, protocol.CodeStaleRevision)
	requireEqual(t, "count", len(testenv.Must(fetchReply[protocol.RevocationList](f, 0, http.MethodGet, protocol.RevocationsPath))(t).Revocations), 1)

	f.stopNodes("coordinator-0", "coordinator-1", "coordinator-2", "relay-0")
	f.startNodes("coordinator-0", "relay-0")
	f.waitForCondition("the relay has an answer", func() bool { return len(f.agents["relay-0"].View().Nodes) > 0 })
	requireEqual(t, "the relay has a list without a quorum", f.agents["relay-0"].GetRevocations() != nil, false)
	token := testenv.Must(f.layout.Minter.MintForViewer(auth.ScopeWatch, "final", auth.Viewer{Subject: "42"}, time.Hour))(t)
	testenv.RequireCode(t, f.callWithToken(0, token, http.MethodPost, "/v1/matches/final/watch", nil), protocol.CodeRevoked)

	f.startNodes("coordinator-1", "coordinator-2")
	f.waitForCondition("the relay has a list", func() bool { return f.agents["relay-0"].GetRevocations() != nil })
	testenv.RequireCode(t, f.agents["relay-0"].GetRevocations().CheckSubject(revocation.HashSubject("42"), time.Now()), protocol.CodeRevoked)
}
