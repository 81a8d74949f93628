package bucket

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var firstEnd = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

func newRecord(directory string, key cluster.MatchKey, endedAt time.Time) Record {
	match := Record{EndUptime: time.Hour}
	match.Match, match.Incarnation, match.State, match.EndedAt = key.Name(), key, protocol.MatchEnded, endedAt
	match.Epoch, match.RecordVersion, match.Archives = 1, 4, []string{"a", "b", "c"}
	match.Object = cluster.StoredObject{Directory: directory, Name: NewObjectName(), Size: 1}
	return match
}

func TestNamesKeepAnyKeyWithinItsDirectory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id := rapid.StringMatching(`[A-Za-z0-9][A-Za-z0-9._-]{0,20}`).Draw(t, "id")
		suffix := rapid.SampledFrom([]string{"", "@", "@a-B+c-D~5", "@/../_2b!", "@" + rapid.String().Draw(t, "text")}).Draw(t, "suffix")
		key, directory := cluster.MatchKey(id+suffix), NewDirectory()
		match := newRecord(directory, key, firstEnd)
		match.KeepVersion = rapid.Uint32().Draw(t, "keep_version")
		match.OwnershipID = rapid.SampledFrom([]string{"", "ABCDEFG234"}).Draw(t, "ownership_id")
		recordName, endName := formatRecordName(&match), formatEndName(&match)
		end, isValid := parseEndName(directory, endName)
		if parseRecordName(directory, recordName) != key || strings.Count(recordName+endName, "/") != 4 || !isValid ||
			end.Key != key || end.IsKept != match.IsKept() || !end.EndedAt.Equal(firstEnd) || end.Uptime != time.Hour ||
			end.OwnershipID != match.OwnershipID {
			t.Fatalf("key %q has the names %q and %q, and the entry %+v", key, recordName, endName, end)
		}
	})
}

type fixture struct {
	*Bucket
	*s3test.Proxy
	t         *testing.T
	config    objectstore.Config
	directory string
}

func openFixture(t *testing.T, config objectstore.Config) *fixture {
	f := &fixture{t: t, config: config, directory: NewDirectory(), Proxy: s3test.StartProxy(t, &config)}
	f.Bucket = testenv.Must(Open(config, func() []string { return []string{f.directory} }))(t)
	return f
}

func (f *fixture) putMatch(key cluster.MatchKey, endedAt time.Time) Record {
	f.t.Helper()
	match := newRecord(f.directory, key, endedAt)
	testenv.RequireNoError(f.t, f.Client.PutObject(f.t.Context(), FormatFramesName(key, &match.Object), []byte{1}))
	testenv.RequireNoError(f.t, f.PutRecord(f.t.Context(), match))
	return match
}

// requireMatches compares the keys and the keep versions of the matches with id.
func (f *fixture) requireMatches(id string, expected ...string) {
	f.t.Helper()
	testenv.RequireNoError(f.t, f.RefreshDirectories(f.t.Context()))
	var actual []string
	for _, match := range testenv.Must(f.FindByID(f.t.Context(), id))(f.t) {
		actual = append(actual, fmt.Sprint(match.Key(), " ", match.KeepVersion))
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("the ID %s has the matches %q, expected %q", id, actual, expected)
	}
}

func (f *fixture) listNames() []string {
	names, _, err := f.Client.ListNames(f.t.Context(), f.directory+"/", "", math.MaxInt)
	testenv.RequireNoError(f.t, err)
	return names
}

func TestBucketOnARealServer(t *testing.T) {
	server := s3test.Start(t)
	for name, run := range map[string]func(*fixture){
		"a late record undoes no keep":                    checkLateVersion,
		"a late record undoes no deletion":                checkLateRecord,
		"no cluster changes the matches of another":       checkOtherCluster,
		"only a listed upload replaces the others":        checkOtherUploads,
		"a record under another name is refused":          checkMisplacedRecord,
		"pages by ID and by end have each match in order": checkPages,
	} {
		t.Run(name, func(t *testing.T) { run(openFixture(t, server.NewConfig(t))) })
	}
}

func checkLateVersion(f *fixture) {
	first := f.putMatch("final@1", firstEnd)
	kept, rolledBack := first, first
	kept.KeepVersion, kept.RecordVersion, rolledBack.RecordVersion = 1, 5, 9
	for _, match := range []Record{kept, first, rolledBack} {
		testenv.RequireNoError(f.t, f.PutRecord(f.t.Context(), match))
	}
	f.requireMatches("final", "final@1 1")
	if ends, _, err := f.ListEnds(f.t.Context(), f.directory, "", 10); err != nil || len(ends) != 1 || !ends[0].IsKept {
		f.t.Fatalf("ListEnds returned %+v and %v, expected one kept entry", ends, err)
	}
}

func checkLateRecord(f *fixture) {
	match := f.putMatch("final@1", firstEnd)
	testenv.RequireNoError(f.t, f.DeleteMatch(f.t.Context(), match.Key(), match.EndedAt))
	// The writer stops before it can remove its record again.
	f.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		if strings.Contains(request.URL.Path, tombstonePrefix) {
			s3test.WriteError(w, http.StatusForbidden, "AccessDenied")
		} else {
			server.ServeHTTP(w, request)
		}
	})
	testenv.RequireErrorContains(f.t, f.PutRecord(f.t.Context(), match), "AccessDenied")
	if f.SetFault(nil); len(f.listNames()) != 3 {
		f.t.Fatalf("the objects are %v, expected a tombstone, a record and its entry", f.listNames())
	}
	f.requireMatches("final")
	openFixture(f.t, f.config).requireMatches("final")
	if err := f.PutRecord(f.t.Context(), match); !errors.Is(err, ErrDeleted) || len(f.listNames()) != 1 {
		f.t.Fatalf("PutRecord returned %v and left %v, expected ErrDeleted and only the tombstone", err, f.listNames())
	}
	f.putMatch("final@2", firstEnd)
	f.requireMatches("final", "final@2 0")
}

func checkOtherCluster(f *fixture) {
	match, other := f.putMatch("final", firstEnd), openFixture(f.t, f.config) // both can have a key of segment format 1
	other.requireMatches("final", "final 0")
	match.KeepVersion = 1
	testenv.RequireErrorContains(f.t, other.PutRecord(f.t.Context(), match), "of another cluster")
	names := f.listNames()
	other.putMatch("final", firstEnd)
	testenv.RequireNoError(f.t, other.DeleteMatch(f.t.Context(), "final", firstEnd))
	other.requireMatches("final")
	if f.requireMatches("final", "final 0"); !slices.Equal(f.listNames(), names) {
		f.t.Fatalf("the objects are %v, expected %v", f.listNames(), names)
	}
}

func checkOtherUploads(f *fixture) {
	match, longer := f.putMatch("final@1", firstEnd), f.putMatch("final@12", firstEnd)
	repeated, absent := newRecord(f.directory, match.Key(), firstEnd).Object, newRecord(f.directory, match.Key(), firstEnd).Object
	testenv.RequireNoError(f.t, f.Client.PutObject(f.t.Context(), FormatFramesName(match.Key(), &repeated), []byte{1}))
	testenv.RequireErrorContains(f.t, f.DeleteOtherUploads(f.t.Context(), match.Key(), &absent), "does not list")
	testenv.RequireNoError(f.t, f.DeleteOtherUploads(f.t.Context(), match.Key(), &match.Object))
	hasFrames := func(key cluster.MatchKey, object cluster.StoredObject) bool {
		return testenv.Must(f.HasFrames(f.t.Context(), key, &object))(f.t)
	}
	if !hasFrames(match.Key(), match.Object) || !hasFrames(longer.Key(), longer.Object) || hasFrames(match.Key(), repeated) {
		f.t.Fatalf("the objects are %v, expected all but %s", f.listNames(), repeated.Name)
	}
}

func checkMisplacedRecord(f *fixture) {
	match, misplaced := f.putMatch("final@1", firstEnd), newRecord(f.directory, "other@1", firstEnd)
	content := testenv.Must(f.Client.ReadObject(f.t.Context(), formatRecordName(&match), maxRecordSize))(f.t)
	testenv.RequireNoError(f.t, f.Client.PutObject(f.t.Context(), formatRecordName(&misplaced), content))
	_, err := f.FindByID(f.t.Context(), "other")
	testenv.RequireErrorContains(f.t, err, `is not the record of match "other@1"`)
}

func checkPages(f *fixture) {
	ids := []string{"A", "a", "a-1", "a.1", "a1", "a_1", "b"}
	for index, id := range ids {
		f.putMatch(cluster.MatchKey(id+"@1"), firstEnd.Add(-time.Duration(index/2)*time.Second))
	}
	f.putMatch("a@2", firstEnd)
	var byID, byEnd []string
	for after, isFirst := "", true; after != "" || isFirst; isFirst = false {
		page, next, err := f.ListIDs(f.t.Context(), f.directory, "a", after, 2)
		testenv.RequireNoError(f.t, err)
		byID, after = append(byID, page...), next
	}
	for after, isFirst := "", true; after != "" || isFirst; isFirst = false {
		page, next, err := f.ListEnds(f.t.Context(), f.directory, after, 2)
		testenv.RequireNoError(f.t, err)
		for _, end := range page {
			byEnd = append(byEnd, end.Key.Name())
		}
		after = next
	}
	if !slices.Equal(byID, ids[1:6]) || !slices.Equal(slices.Compact(byEnd), ids) {
		f.t.Fatalf("the pages have %v by ID and %v by end, expected %v and %v", byID, byEnd, ids[1:6], ids)
	}
}
