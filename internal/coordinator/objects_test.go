package coordinator

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/objecttier"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// bucketFixture has one coordinator. Its archive nodes are only names in the records.
type bucketFixture struct {
	*fixture
	*s3test.Proxy
	server    *server
	bucket    *bucket.Bucket
	directory string
}

func startBucketFixture(t *testing.T, hasFlag bool) *bucketFixture {
	objectConfig, proxy := s3test.StartInMemory(t)
	f := &bucketFixture{Proxy: proxy, directory: bucket.NewDirectory()}
	f.bucket = testenv.Must(bucket.Open(objectConfig, func() []string { return []string{f.directory} }))(t)
	config := Config{EtcdQuotaMiB: 8}
	if hasFlag {
		config.ObjectStore = objecttier.Flags{Config: objectConfig, Adopted: []string{f.directory}, UploadDelay: time.Hour}
	}
	f.fixture = startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 2, Relays: 1}, config)
	started, _ := f.serversByID.Load(f.coordinators[0].ID)
	f.server = started.(*server)
	f.waitForCondition("the coordinator knows its nodes and its directory", func() bool {
		return f.server.nodes.Load().knowsEveryNode() && (!hasFlag || f.server.objects.GetHealth().Directory != "")
	})
	return f
}

func newSettledMatch(id string) (match store.Match) {
	match.MatchRecord, _ = inventorytest.NewSettledMatch(id, time.Now().UTC(), 1, "a", "b", "c")
	return match
}

// moveMatch stores and releases a match as another coordinator does.
func (f *bucketFixture) moveMatch(id string) store.Match {
	match := testenv.Must(f.lastStore.PutMatch(f.t.Context(), newSettledMatch(id)))(f.t)
	match.Object = cluster.StoredObject{Directory: f.directory, Name: bucket.NewObjectName(), Size: 1}
	testenv.RequireNoError(f.t, f.bucket.PutRecord(f.t.Context(), bucket.Record{MatchRecord: match.MatchRecord}))
	f.releaseMatch(id)
	return match
}

// releaseMatch does nothing if etcd lacks the match.
func (f *bucketFixture) releaseMatch(id string) {
	testenv.WaitUntil(f.t, testTimeout, func() error {
		match, err := f.lastStore.GetMatch(f.t.Context(), id)
		if err != nil || match.Revision == 0 {
			return err
		}
		return f.lastStore.ReleaseMatch(f.t.Context(), match)
	})
}

func TestStartThatPrecedesAWholeMatchAndItsMoveConflicts(t *testing.T) {
	t.Parallel()
	for _, hasFlag := range []bool{true, false} {
		f := startBucketFixture(t, hasFlag)
		late := testenv.Must(f.server.lookUpStart(t.Context(), "final"))(t).Match
		f.moveMatch("final")
		late.Match = "final"
		testenv.WaitUntil(t, testTimeout, func() error { // the origins can miss their heartbeats on a busy machine
			_, err := f.server.startMatch(t.Context(), late, "")
			if err == nil {
				t.Fatalf("with the flag: %t, the late start has succeeded", hasFlag)
			} else if errors.Is(err, store.ErrConflict) {
				return nil
			}
			return err
		})
	}
}

func TestCoordinatorWithoutTheFlagDeniesNoMovedMatch(t *testing.T) {
	t.Parallel()
	f := startBucketFixture(t, false)
	testenv.RequireCode(t, f.sendRequest(0, f.adminToken, http.MethodGet, "/v1/matches/final", nil), protocol.CodeUnknownMatch)
	f.moveMatch("final")
	for _, request := range []string{
		"GET /v1/matches/final", "DELETE /v1/matches/final", "POST /v1/matches/final/publish", "GET /v1/matches?state=ended",
	} {
		method, address, _ := strings.Cut(request, " ")
		testenv.RequireErrorContains(t, f.sendRequest(0, f.adminToken, method, address, nil), "has no --object-store")
	}
	f.startMatch(0, "other")
}

func TestEmptyListsDenyNoMovedMatch(t *testing.T) {
	t.Parallel()
	f := startBucketFixture(t, true)
	f.moveMatch("final")
	f.SetFault(s3test.HideFromLists)
	testenv.RequireCode(t, f.sendRequest(0, f.adminToken, http.MethodGet, "/v1/matches/final", nil), protocol.CodeUnavailable)
	testenv.RequireCode(t, f.sendRequest(0, f.adminToken, http.MethodPost, "/v1/matches/final/publish", nil), protocol.CodeUnavailable)
}

func TestSizeLimitDeletesNoRecordingThatWaitsToMove(t *testing.T) {
	t.Parallel()
	f := startBucketFixture(t, true)
	match := testenv.Must(f.lastStore.PutMatch(t.Context(), newSettledMatch("final")))(t)
	err := f.server.expireMatch(t.Context(), replication.Expiry{Key: match.Key(), Revision: match.Revision, IsBySize: true})
	if state := testenv.Must(f.lastStore.GetMatch(t.Context(), "final"))(t).State; !errors.Is(err, store.ErrConflict) || state != protocol.MatchEnded {
		t.Errorf("the expiry returned %v, and the match is %s; expected a conflict and an ended match", err, state)
	}
}

// A near coordinator releases the recalled record during each write of a distant one that still has the old version.
func TestKeepCompletesAlthoughTheMoverReleasesTheRecord(t *testing.T) {
	t.Parallel()
	f := startBucketFixture(t, true)
	f.moveMatch("final")
	const maxReleaseCount = 20
	var releaseCount atomic.Int64
	f.SetFault(func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/records/") && strings.Contains(path.Base(request.URL.Path), "!00000000") {
			if match, err := f.lastStore.GetMatch(t.Context(), "final"); err == nil && match.Revision != 0 && !match.IsKept() &&
				releaseCount.Add(1) <= maxReleaseCount {
				_ = f.lastStore.ReleaseMatch(t.Context(), match) // it conflicts only with the keep
			}
		}
		server.ServeHTTP(w, request)
	})
	testenv.WaitUntil(t, testTimeout, func() error { return f.callAPI(0, http.MethodPost, "/v1/matches/final/keep", nil) })
	if releaseCount.Load() > maxReleaseCount {
		t.Errorf("the keep has completed only after the last of %d releases", maxReleaseCount)
	}
	if stored := testenv.Must(f.bucket.FindByID(t.Context(), "final"))(t); len(stored) != 1 || !stored[0].IsKept() {
		t.Errorf("the bucket has %+v, expected a kept match", stored)
	}
}

func TestMovedMatchIsDeletedWhileEtcdIsFull(t *testing.T) {
	t.Parallel()
	f := startBucketFixture(t, true)
	match := f.moveMatch("final")
	storetest.FillDatabase(t, f.lastStore)
	testenv.WaitUntil(t, testTimeout, func() error { // a lookup can time out on a busy machine
		wasFull := errors.Is(f.lastStore.CheckWritable(), store.ErrFull) // a defragmentation can clear the alarm
		err := f.callAPI(0, http.MethodDelete, "/v1/matches/final", nil)
		if wasFull && errors.Is(f.lastStore.CheckWritable(), store.ErrFull) && strings.Contains(fmt.Sprint(err), "quota") {
			t.Fatalf("the deletion returned %v", err)
		}
		if isDeleted := testenv.Must(f.bucket.HasTombstone(t.Context(), match.Key()))(t); !isDeleted {
			return fmt.Errorf("the bucket has no tombstone; the deletion returned %w", err)
		}
		return nil
	})
}

// After a restore of video, the cluster has moved the match again, into a new directory.
func TestDeletionIsNotConfirmedWhileAnotherDirectoryHasTheVideo(t *testing.T) {
	t.Parallel()
	f := startBucketFixture(t, true)
	match := f.moveMatch("final")
	f.directory = bucket.NewDirectory()
	match.Object.Directory = f.directory
	testenv.RequireNoError(t, f.bucket.PutRecord(t.Context(), bucket.Record{MatchRecord: match.MatchRecord}))
	testenv.WaitUntil(t, testTimeout, func() error { // until a probe has found the directory
		err := f.callAPI(0, http.MethodDelete, "/v1/matches/final", nil)
		if err == nil || !strings.Contains(err.Error(), "--object-store-adopt="+f.directory) {
			return fmt.Errorf("the deletion returned %w", err)
		}
		return nil
	})
}
