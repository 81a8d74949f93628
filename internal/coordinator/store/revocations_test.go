package store_test

import (
	"context"
	"errors"
	"reflect"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestRelayWithAnyVersionGetsTheCurrentRevocations(t *testing.T) {
	s, _ := storetest.Start(t, 0)
	changeRevocation := func(base *store.Revocations, change protocol.Revocation) error {
		guard := testenv.Must(s.ReadGuard(t.Context(), "revocation", change.Subject))(t)
		return s.ChangeRevocations(t.Context(), base, guard, []protocol.Revocation{change})
	}
	first := testenv.Must(s.ReadRevocations(t.Context()))(t)
	current, versions := first, []*revocation.List{}
	for _, change := range []protocol.Revocation{
		{Subject: "a", Until: time.Unix(100, 0)}, {Subject: "b", Until: time.Unix(200, 0)},
		{Subject: "c", Until: time.Unix(300, 0)}, {Subject: "a"}, {Subject: "b", Until: time.Unix(400, 0)},
	} {
		versions = append(versions, &current.List)
		testenv.RequireNoError(t, changeRevocation(current, change))
		current = testenv.Must(s.ReadRevocations(t.Context()))(t)
	}
	expected := &revocation.List{Version: current.Version, EndTimes: map[revocation.SubjectHash]int64{
		revocation.HashSubject("b"): 400, revocation.HashSubject("c"): 300,
	}}
	foreign := &revocation.List{Version: "of lost data", EndTimes: map[revocation.SubjectHash]int64{"d": 500}}
	for index, known := range append(versions, nil, foreign) {
		update := s.FindRevocationUpdate(t.Context(), known.GetVersion())
		if actual := update.Apply(known); !reflect.DeepEqual(actual, expected) {
			t.Errorf("version %d leads to %v; expected %v", index, actual, expected)
		}
		if isIncremental := update.BaseVersion != ""; isIncremental != (index < len(versions)) {
			t.Errorf("the update for version %d has BaseVersion %q", index, update.BaseVersion)
		}
	}
	if update := s.FindRevocationUpdate(t.Context(), current.Version); update != nil {
		t.Errorf("the current version gets the update %v", update)
	}
	if err := changeRevocation(first, protocol.Revocation{Subject: "b"}); !errors.Is(err, store.ErrConflict) {
		t.Errorf("a change of an old version returned %v; expected ErrConflict", err)
	}
}

func TestFirstListOfACurrentCacheNeedsNoRead(t *testing.T) {
	s, _ := storetest.Start(t, 0)
	expired, cancel := context.WithCancel(t.Context()) // as if each read outlasted its heartbeat
	cancel()
	testenv.WaitUntil(t, 30*time.Second, func() error {
		for range 20 { // an embedded etcd sometimes answers a cancelled request
			if s.FindRevocationUpdate(expired, "") == nil {
				return errors.New("a relay without a version gets no list")
			}
		}
		return nil
	})
}
