package objecttier

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// fixture is a Tier on a real etcd and a real object store, without archive nodes.
type fixture struct {
	*Tier
	*s3test.Proxy
	t         *testing.T
	directory string
	// lastEnd is the end of the latest match. Each has its own.
	lastEnd time.Time
}

func TestTierOnARealServer(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	for name, run := range map[string]func(*fixture){
		"lists are in the order of the IDs that they show": checkOrderOfAliases,
		"lists have the aliases without an index entry":    checkListOfUnindexedAliases,
		"an alias that truncates its ID is found":          checkTruncatedAlias,
		"such an alias is found without its index entry":   checkUnindexedAlias,
		"the requests of a page do not grow with history":  checkRequestsOfAPage,
		"IDs that etcd has lost stay taken in an outage":   checkImportOfIDs,
		"an import of IDs reads only the recent ends":      checkRecentImport,
		"ages start again at zero after a loss of etcd":    checkAgeAfterLossOfEtcd,
	} {
		t.Run(name, func(t *testing.T) { run(openFixture(t, server.NewConfig(t))) })
	}
}

func openFixture(t *testing.T, config objectstore.Config) *fixture {
	f := &fixture{t: t, directory: bucket.NewDirectory(), Proxy: s3test.StartProxy(t, &config), lastEnd: time.Now()}
	matches, _ := storetest.Start(t, 1<<30)
	f.Tier = testenv.Must(New(Config{
		Flags: Flags{Config: config}, Store: matches, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		GetRank: func() int { return 0 }, ListArchives: func() []membership.Report { return nil }, MayLackRecords: func() bool { return false },
		IsConfiguredOnAll: func() bool { return true },
	}))(t)
	testenv.RequireNoError(t, matches.AddDirectory(t.Context(), f.directory, true))
	f.owned.Store(&[]string{f.directory})
	return f
}

// newMatch returns an ended match that is newer than all earlier ones.
func (f *fixture) newMatch(id string) (match store.Match) {
	f.lastEnd = f.lastEnd.Add(time.Millisecond)
	match.MatchRecord, _ = inventorytest.NewSettledMatch(id, f.lastEnd, 1, "a", "b", "c")
	match.Incarnation, match.StartedAt, match.EndedAt = cluster.MatchKey(fmt.Sprint(id, "@", f.lastEnd.UnixMilli())), f.lastEnd, f.lastEnd
	return match
}

// putReleased stores a match that only the object store knows.
func (f *fixture) putReleased(id string) cluster.MatchKey {
	match := f.newMatch(id)
	match.Object = cluster.StoredObject{Directory: f.directory, Name: bucket.NewObjectName(), Size: 1}
	testenv.RequireNoError(f.t, f.putRecord(f.t.Context(), &match))
	return match.Key()
}

// listPage repeats a request that has timed out on a busy machine.
func (f *fixture) listPage(query cluster.ListQuery) (ids []string, next string) {
	f.t.Helper()
	query.States = []protocol.MatchState{protocol.MatchEnded}
	var page []store.Match
	testenv.WaitUntil(f.t, time.Minute, func() (err error) {
		if page, next, err = f.Store.FindMatchPage(f.t.Context(), query); err == nil {
			page, next, err = f.CompletePage(f.t.Context(), query, page, next)
		}
		return err
	})
	for _, match := range page {
		ids = append(ids, match.Match)
	}
	return ids, next
}

func (f *fixture) requireList(query cluster.ListQuery, expected []string) {
	f.t.Helper()
	var actual []string
	for page, isFirst := query, true; isFirst || page.After != ""; isFirst = false {
		ids, next := f.listPage(page)
		if len(ids) > page.Limit || next != "" && next <= page.After {
			f.t.Fatalf("the page of %+v has %q, and the next cursor %q", page, ids, next)
		}
		actual, page.After = append(actual, ids...), next
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("the list of %+v has\n%q, expected\n%q", query, actual, expected)
	}
}

func checkOrderOfAliases(f *fixture) {
	stem := strings.Repeat("x", cluster.AliasStemLength)
	var shown []string // in the order of their ends
	// Each of these is lost to a later match, in the object store or in etcd.
	for _, id := range []string{"a", "a", "a-1", "b", stem, stem + "-long", stem + "long"} {
		shown = append(shown, f.putReleased(id).FormatAlias())
	}
	for _, id := range []string{"a", "a-1", "a-2", "a.", "a.8", "a.g", "a0", "c", stem, stem + "-long", stem + ".8"} {
		shown = append(shown, f.putReleased(id).Name())
	}
	for _, id := range []string{"a-3", "b", stem + "long"} {
		shown = append(shown, testenv.Must(f.Store.PutMatch(f.t.Context(), f.newMatch(id)))(f.t).Match)
	}
	recalled := f.putReleased("b") // its alias is in both tiers
	shown = append(shown, testenv.Must(f.RecallMatch(f.t.Context(), recalled))(f.t).Match)

	byID, byEnd := slices.Sorted(slices.Values(shown)), slices.Clone(shown)
	slices.Reverse(byEnd)
	for _, limit := range []int{1, 3, 100} {
		f.requireList(cluster.ListQuery{Limit: limit}, byID)
		f.requireList(cluster.ListQuery{Limit: limit, IsByEnd: true}, byEnd)
	}
	for index, id := range byID {
		f.requireList(cluster.ListQuery{Limit: 100, After: id}, byID[index+1:])
	}
	for _, prefix := range []string{"a", "a-", "a.", shown[0][:4], shown[0], shown[2], "b.", stem + ".", stem + "l", shown[5], shown[6][:120]} {
		expected := slices.DeleteFunc(slices.Clone(byID), func(id string) bool { return !strings.HasPrefix(id, prefix) })
		f.requireList(cluster.ListQuery{Limit: 2, Prefix: prefix}, expected)
	}
}

// requireAlias returns the match with the alias of key. It repeats a lookup that has timed out on a busy machine.
func (f *fixture) requireAlias(key cluster.MatchKey) (match store.Match) {
	f.t.Helper()
	testenv.WaitUntil(f.t, time.Minute, func() error {
		found, doubt, err := f.LookUpID(f.t.Context(), key.FormatAlias(), false)
		match = found
		return errors.Join(doubt, err)
	})
	if match.Key() != key {
		f.t.Fatalf("the alias leads to %q, expected %q", match.Key(), key)
	}
	return match
}

func checkTruncatedAlias(f *fixture) {
	id := strings.Repeat("x", 128)
	key := f.putReleased(id)
	f.putReleased(id)
	match := f.requireAlias(key)
	testenv.RequireNoError(f.t, f.bucket.DeleteMatch(f.t.Context(), key, match.EndedAt))
	if ids, err := f.bucket.FindTruncatedIDs(f.t.Context(), key.FormatAlias()); len(ids) > 0 || err != nil {
		f.t.Errorf("the index has %q after the deletion, with the error %v", ids, err)
	}
}

// deleteAliasIndex leaves the objects that 88be0893 wrote.
func (f *fixture) deleteAliasIndex(expectedCount int) {
	f.t.Helper()
	names, _, err := f.bucket.Client.ListNames(f.t.Context(), f.directory+"/aliases/", "", objectstore.MaxPageSize)
	if err != nil || len(names) != expectedCount {
		f.t.Fatalf("the index has %q, with the error %v; expected %d entries", names, err, expectedCount)
	}
	for _, name := range names {
		testenv.RequireNoError(f.t, f.bucket.Client.DeleteObject(f.t.Context(), name))
	}
}

func checkUnindexedAlias(f *fixture) {
	stem := strings.Repeat("x", cluster.AliasStemLength)
	var keys []cluster.MatchKey
	for _, id := range []string{stem + "a", stem + "b"} {
		keys = append(keys, f.putReleased(id))
		f.putReleased(id)
	}
	f.deleteAliasIndex(2 * len(keys))
	for _, key := range keys {
		f.requireAlias(key)
	}
}

func checkListOfUnindexedAliases(f *fixture) {
	stem, otherStem := strings.Repeat("x", cluster.AliasStemLength), strings.Repeat("y", cluster.AliasStemLength)
	// The original IDs sort before, among and after their aliases.
	ids := []string{stem + "-a", stem + ".8", stem + "a", stem + "b", otherStem + "a", otherStem + "b"}
	var shown []string
	for _, id := range ids {
		shown = append(shown, f.putReleased(id).FormatAlias(), f.putReleased(id).Name())
	}
	f.deleteAliasIndex(len(shown))
	byID := slices.Sorted(slices.Values(shown))
	for _, limit := range []int{1, 2, 5} {
		f.requireList(cluster.ListQuery{Limit: limit}, byID)
	}
	for _, prefix := range []string{"x", stem, stem + ".", shown[0], shown[6][:120], otherStem + "."} {
		expected := slices.DeleteFunc(slices.Clone(byID), func(id string) bool { return !strings.HasPrefix(id, prefix) })
		f.requireList(cluster.ListQuery{Limit: 3, Prefix: prefix}, expected)
	}
}

func checkRequestsOfAPage(f *fixture) {
	var listCount atomic.Int64
	f.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.URL.Query().Has("list-type") {
			listCount.Add(1)
		}
		server.ServeHTTP(w, request)
	})
	for index := range 40 {
		f.putReleased(fmt.Sprintf("cup-final-%02d", index))
	}
	testenv.RequireNoError(f.t, f.bucket.RefreshDirectories(f.t.Context()))
	testenv.WaitUntil(f.t, time.Minute, func() error { // the count includes each attempt that listPage repeats
		listCount.Store(0)
		ids, _ := f.listPage(cluster.ListQuery{Limit: 2, After: "cup-final-19"})
		if expected := []string{"cup-final-20", "cup-final-21"}; !slices.Equal(ids, expected) {
			f.t.Fatalf("the page has %q, expected %q", ids, expected)
		}
		// Two indexes, two matches, and the cursor's own ID, which may have aliases.
		if count := listCount.Load(); count != 5 {
			return fmt.Errorf("the page took %d lists of the object store, expected 5", count)
		}
		return nil
	})
}

func (f *fixture) hasID(id string) bool {
	return testenv.Must(f.Store.ReadReleaseGuard(f.t.Context(), id))(f.t).HasID
}

func checkImportOfIDs(f *fixture) {
	f.lastEnd = f.lastEnd.Add(-1000 * time.Hour)
	f.putReleased("final")
	ctx, cancel := context.WithCancel(f.t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { f.Run(ctx) })
	testenv.WaitUntil(f.t, time.Minute, func() error {
		if !f.hasID("final") {
			return errors.New("etcd lacks the ID final")
		}
		return nil
	})
	f.SetFault(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		s3test.WriteError(w, http.StatusForbidden, "AccessDenied")
	})
	_, _, err := f.LookUpID(ctx, "final", true)
	testenv.RequireCode(f.t, err, protocol.CodeUnavailable)
	if _, doubt, err := f.LookUpID(ctx, "other", true); doubt == nil || err != nil {
		f.t.Errorf("a new ID has the doubt %v and the error %v; expected only a doubt", doubt, err)
	}
}

func checkRecentImport(f *fixture) {
	importIDs := func() {
		progress := idImport{directory: f.directory}
		testenv.WaitUntil(f.t, time.Minute, func() error { return f.continueImport(f.t.Context(), &progress, f.Store.LoadCount()) })
	}
	importIDs()
	f.putReleased("later") // as after a rollback of etcd to the first import
	f.lastEnd = f.lastEnd.Add(-2 * importOverlap)
	f.putReleased("earlier")
	if importIDs(); !f.hasID("later") || f.hasID("earlier") {
		f.t.Errorf("etcd has the later ID: %t, and the earlier: %t; expected only the later", f.hasID("later"), f.hasID("earlier"))
	}
}
