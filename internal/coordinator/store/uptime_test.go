package store_test

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestUptimeNeverOverstatesTheAgeOfAnEnd(t *testing.T) {
	t.Parallel()
	s, _ := storetest.Start(t, 1<<30)
	var match store.Match
	match.Match, match.Epoch, match.State = "final", 1, protocol.MatchEnded
	match.EndedAt = time.Unix(1, 0) // the clock is slow
	endedAt := time.Now()
	match = testenv.Must(s.PutMatch(t.Context(), match))(t)
	testenv.WaitUntil(t, time.Minute, func() error {
		age := testenv.Must(s.ReadUptime(t.Context()))(t) - match.EndMark.Uptime
		if trueAge := time.Since(endedAt); age > trueAge {
			t.Fatalf("the age is %v after %v", age, trueAge)
		} else if age <= 0 {
			return fmt.Errorf("the age is %v", age)
		}
		return nil
	})

	if rewritten := testenv.Must(s.PutMatch(t.Context(), match))(t); rewritten.EndMark != match.EndMark {
		t.Errorf("a write without a new end changed the mark %+v to %+v", match.EndMark, rewritten.EndMark)
	}
	imported := store.Match{MatchRecord: match.MatchRecord}
	imported.Match = "imported"
	testenv.RequireNoError(t, s.InsertMatch(t.Context(), imported))
	if mark := testenv.Must(s.GetMatch(t.Context(), "imported"))(t).EndMark; !mark.IsImported || mark.Uptime <= match.EndMark.Uptime {
		t.Errorf("the imported mark is %+v, expected an uptime above %v", mark, match.EndMark.Uptime)
	}
}

func TestLiveMatchUnderAnAliasIsInterruptedWithAnEndMark(t *testing.T) {
	t.Parallel()
	s, _ := storetest.Start(t, 1<<30)
	var match store.Match
	match.Match, match.Incarnation, match.State = "alias", cluster.NewMatchKey("final", time.Now()), protocol.MatchLive
	if stored := testenv.Must(s.PutMatch(t.Context(), match))(t); !stored.Abandoned || stored.EndMark.Uptime == 0 {
		t.Errorf("the record is %+v, expected an interruption with an end mark", stored)
	}
}
