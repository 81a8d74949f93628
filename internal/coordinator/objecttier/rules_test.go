package objecttier

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func openMemoryFixture(t *testing.T) *fixture {
	t.Parallel()
	config, _ := s3test.StartInMemory(t)
	return openFixture(t, config)
}

// addDirectory makes a new directory the one to which f writes, and the first that it owns.
func (f *fixture) addDirectory() {
	f.directory = bucket.NewDirectory()
	testenv.RequireNoError(f.t, f.Store.AddDirectory(f.t.Context(), f.directory, false))
	f.owned.Store(new(append([]string{f.directory}, f.listOwned()...)))
}

func TestCoordinatorsThatReachTheObjectStoreRankFirst(t *testing.T) {
	reachable, unreachable := &cluster.ObjectStoreHealth{}, &cluster.ObjectStoreHealth{IsUnreachable: true}
	for _, test := range []struct {
		healths  []*cluster.ObjectStoreHealth
		expected int
	}{
		{[]*cluster.ObjectStoreHealth{reachable, reachable, reachable}, 1},
		{[]*cluster.ObjectStoreHealth{unreachable, reachable, reachable}, 0},
		{[]*cluster.ObjectStoreHealth{nil, reachable, reachable}, 0},
		{[]*cluster.ObjectStoreHealth{reachable, unreachable, reachable}, 2},
		{[]*cluster.ObjectStoreHealth{unreachable, unreachable, unreachable}, 1},
	} {
		peers := []cluster.NodeStatus{{Node: cluster.Node{ID: "a"}}, {Node: cluster.Node{ID: "c"}}}
		peers[0].Load.ObjectStore, peers[1].Load.ObjectStore = test.healths[0], test.healths[2]
		if rank := RankCoordinator("b", test.healths[1], peers); rank != test.expected {
			t.Errorf("with %+v, the rank of b is %d; expected %d", test.healths, rank, test.expected)
		}
	}
}

func TestPassReadsNoInterruptedMatchAndMovesNoneBeforeAllCoordinatorsHaveTheFlag(t *testing.T) {
	f := openMemoryFixture(t)
	f.lastEnd = f.lastEnd.Add(-time.Hour)
	for index := range 5 {
		match := f.newMatch(fmt.Sprint("match-", index))
		match.Abandoned = index > 0
		testenv.Must(f.Store.PutMatch(t.Context(), match))(t)
	}
	f.IsConfiguredOnAll = func() bool { return false }
	if skippedCount := testenv.Must(f.moveMatches(t.Context()))(t); skippedCount != 1 {
		t.Errorf("the pass has skipped %d matches, expected only the finished one", skippedCount)
	}
}

func TestSizeLimitWaitsForOverdueMoves(t *testing.T) {
	f := openMemoryFixture(t)
	interrupted := f.newMatch("interrupted")
	interrupted.Abandoned = true
	testenv.Must(f.Store.PutMatch(t.Context(), f.newMatch("recent")))(t)
	testenv.RequireNoError(t, f.CheckSizeExpiry(t.Context(), &interrupted))
	f.lastEnd = f.lastEnd.Add(-time.Hour)
	testenv.Must(f.Store.PutMatch(t.Context(), f.newMatch("overdue")))(t)
	if err := f.CheckSizeExpiry(t.Context(), &interrupted); !errors.Is(err, store.ErrConflict) {
		t.Errorf("CheckSizeExpiry returned %v during a backlog, expected a conflict", err)
	}
}

func TestPageOfSeveralDirectoriesIsBoundedInIDsAndInTime(t *testing.T) {
	f := openMemoryFixture(t)
	for directoryIndex := range 3 {
		f.addDirectory()
		for index := range maxListedCount/2 + 1 {
			f.putReleased(fmt.Sprintf("match-%03d", 3*index+directoryIndex))
		}
	}
	query := cluster.ListQuery{Limit: 1000, States: []protocol.MatchState{protocol.MatchEnded}}
	entries, next, err := f.listEntries(t.Context(), &query)
	if err != nil || len(entries) != maxListedCount || next != "match-099" {
		t.Fatalf("the page has %d entries through %q, with the error %v; expected %d", len(entries), next, err, maxListedCount)
	}
	entries, next, err = f.resolveEntries(t.Context(), &query, entries, next, time.Time{})
	if err != nil || len(entries) != listConcurrency || next != "match-031" {
		t.Errorf("a late page has %d entries through %q, with the error %v; expected %d", len(entries), next, err, listConcurrency)
	}
}

func TestAdoptedMatchTakesNoIDOfThisCluster(t *testing.T) {
	f := openMemoryFixture(t)
	own := f.putReleased("final")
	f.addDirectory()
	f.putReleased("final")
	slices.Reverse(*f.owned.Load())
	matches := testenv.Must(f.findMatches(t.Context(), slices.Values([]string{"final"})))(t)
	if index := slices.IndexFunc(matches, func(match store.Match) bool { return match.Match == "final" }); matches[index].Key() != own {
		t.Errorf("the ID leads to %q, expected %q", matches[index].Key(), own)
	}
}

func TestSweepRemovesOnlyTheUploadsOfDeletedMatches(t *testing.T) {
	f := openMemoryFixture(t)
	var expected []string
	for index, id := range []string{"a", "a-1", "a1", "b", "c"} {
		match := f.newMatch(id)
		name := bucket.FormatFramesName(match.Key(), &cluster.StoredObject{Directory: f.directory, Name: bucket.NewObjectName()})
		if index%2 == 0 {
			testenv.RequireNoError(t, f.bucket.DeleteMatch(t.Context(), match.Key(), match.EndedAt))
		} else {
			expected = append(expected, name)
		}
		testenv.RequireNoError(t, f.bucket.Client.PutObject(t.Context(), name, []byte{1}))
		other := f.newMatch(id) // its tombstone is not that of match
		testenv.RequireNoError(t, f.bucket.DeleteMatch(t.Context(), other.Key(), other.EndedAt))
	}
	for after, isFirst := "", true; after != "" || isFirst; isFirst = false {
		after = testenv.Must(f.bucket.DeleteLateUploads(t.Context(), f.directory, after, 2))(t)
	}
	if names, _, err := f.bucket.Client.ListNames(t.Context(), f.directory+"/frames/", "", 10); err != nil || !slices.Equal(names, expected) {
		t.Errorf("the uploads are %q, with the error %v; expected %q", names, err, expected)
	}
}

func TestFullEtcdStartsNoUpload(t *testing.T) {
	f := openMemoryFixture(t)
	f.Store, _ = storetest.Start(t, 4<<20)
	storetest.FillDatabase(t, f.Store)
	if _, err := f.ensureFrames(t.Context(), f.newMatch("final")); !errors.Is(err, store.ErrFull) {
		t.Errorf("ensureFrames returned %v, expected ErrFull", err)
	}
}

// A successor moves a match, and the disks of the first etcd then return. The wall clock says that the match is old.
func TestReturnedEtcdDoesNotAgeTheMatchesOfItsSuccessor(t *testing.T) {
	f := openMemoryFixture(t)
	f.putReleased("first")
	before := testenv.Must(f.readCounter(t.Context(), f.directory))(t)

	successor, config := *f, f.Config
	config.Store, _ = storetest.Start(t, 1<<30)
	config.Logger, config.Metrics = slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	successor.Tier = testenv.Must(New(config))(t)
	testenv.RequireNoError(t, successor.Store.AddDirectory(t.Context(), f.directory, false))
	successor.owned.Store(&[]string{f.directory})
	successor.putReleased("second")

	var returned time.Duration
	testenv.WaitUntil(t, time.Minute, func() (err error) {
		if returned, err = f.Store.ReadUptime(t.Context()); err == nil && returned <= before.ownership.StartUptime {
			err = fmt.Errorf("the uptime is %v", returned)
		}
		return err
	})
	ends, _, err := f.bucket.ListEnds(t.Context(), f.directory, "", 1)
	testenv.RequireNoError(t, err)
	after := testenv.Must(f.readCounter(t.Context(), f.directory))(t)
	if start := after.convertEndUptime(newEndMark(ends[0])); ends[0].Key.Name() != "second" || start < returned {
		t.Errorf("the age of %s counts from the uptime %v, expected at least %v", ends[0].Key, start, returned)
	}
	f.putReleased("third")
	if later := testenv.Must(f.readCounter(t.Context(), f.directory))(t); later.ownership != after.ownership {
		t.Errorf("the ownership has changed from %+v to %+v without another owner", after.ownership, later.ownership)
	}
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		s3test.WriteError(w, http.StatusForbidden, "AccessDenied")
	})
	_, err = f.readCounter(t.Context(), f.directory)
	testenv.RequireCode(t, err, protocol.CodeUnavailable)
}
