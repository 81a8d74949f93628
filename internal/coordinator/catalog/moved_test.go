package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/objecttier"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// movingFixture has a real objecttier.Tier without its background work. The test takes the steps of each move.
type movingFixture struct {
	*fixture
	*s3test.Proxy
	tier      *objecttier.Tier
	config    objectstore.Config
	bucket    *bucket.Bucket
	directory string
}

func newMovingFixture(t *testing.T) *movingFixture {
	f := &movingFixture{fixture: newFixture(t, largeQuota), directory: bucket.NewDirectory()}
	f.config, f.Proxy = s3test.StartInMemory(t)
	f.bucket = testenv.Must(bucket.Open(f.config, func() []string { return []string{f.directory} }))(t)
	f.openTier()
	return f
}

// openTier runs a new tier until it owns the directory.
func (f *movingFixture) openTier() {
	testenv.WaitUntil(f.t, time.Minute, func() error { // its probe can time out on a busy machine
		f.tier = testenv.Must(objecttier.New(objecttier.Config{
			Flags: objecttier.Flags{Config: f.config, Adopted: []string{f.directory}}, Store: f.Store, ListArchives: f.listReports,
			GetRank: func() int { return 1 }, MayLackRecords: func() bool { return true },
			Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		}))(f.t)
		ctx, cancel := context.WithCancel(f.t.Context())
		var tasks sync.WaitGroup
		tasks.Go(func() { f.tier.Run(ctx) })
		testenv.WaitUntil(f.t, time.Minute, func() error {
			if f.tier.GetHealth().Directory == "" {
				return errors.New("the tier has no directory")
			}
			return nil
		})
		cancel()
		if tasks.Wait(); f.tier.GetHealth().IsUnreachable {
			return errors.New(f.tier.GetHealth().Error)
		}
		return nil
	})
	f.Objects = f.tier
}

// replaceCluster leaves only the bucket.
func (f *movingFixture) replaceCluster() {
	f.wipeNodes(holderIDs...)
	f.startEtcd(largeQuota)
	f.openTier()
}

func (f *movingFixture) wipeNodes(ids ...string) {
	f.nodeMutex.Lock()
	defer f.nodeMutex.Unlock()
	for _, id := range ids {
		f.summaries[id] = map[cluster.MatchKey]record.Summary{}
	}
}

// movedMatch is a kept match whose record the bucket has.
type movedMatch struct {
	store.Match
	// scheduled and live are its records in earlier backups.
	scheduled, live cluster.MatchRecord
}

// storeMatch takes a match through its move up to the tombstones. staleNodes have only seen its start.
func (f *movingFixture) storeMatch(id string, staleNodes ...string) (moved movedMatch) {
	schedule := cluster.NewMatchKey(id, firstTime)
	key := schedule.NewBroadcastKey(firstTime)
	moved.scheduled.Match, moved.scheduled.Incarnation, moved.scheduled.State = id, schedule, protocol.MatchScheduled
	moved.live = cluster.MatchRecord{State: protocol.MatchLive, StartedAt: firstTime, RecordVersion: 1}
	moved.live.Match, moved.live.Incarnation, moved.live.Epoch, moved.live.Archives = id, key, 1, holderIDs
	f.saveEpoch(key, 1, cluster.ReplicaSet{Archives: holderIDs})

	moved.MatchRecord, _ = inventorytest.NewSettledMatch(id, firstTime, 9, holderIDs...)
	moved.Incarnation, moved.KeepVersion, moved.RecordVersion = key, 1, 5
	moved.Object = cluster.StoredObject{Directory: f.directory, Name: bucket.NewObjectName(), Size: 1}
	f.setDownNodes(staleNodes...)
	moved.Match = f.putMatch(moved.Match)
	testenv.RequireNoError(f.t, f.bucket.PutRecord(f.t.Context(), bucket.Record{MatchRecord: moved.MatchRecord}))
	return moved
}

// moveMatch is storeMatch with the remaining steps.
func (f *movingFixture) moveMatch(id string, staleNodes ...string) movedMatch {
	moved := f.storeMatch(id, staleNodes...)
	for _, node := range holderIDs {
		if !slices.Contains(staleNodes, node) {
			testenv.RequireNoError(f.t, f.StoreTombstones(f.t.Context(), node, []cluster.MatchKey{moved.Key()}))
		}
	}
	testenv.RequireNoError(f.t, f.Store.ReleaseMatch(f.t.Context(), moved.Match))
	f.setDownNodes()
	return moved
}

// checkRecording looks the ID up as a coordinator does. It returns `unavailable`, and fails the test on a wrong answer.
func (f *movingFixture) checkRecording(moved movedMatch, history any) error {
	f.t.Helper()
	lookup, err := f.LookUpMatch(f.t.Context(), moved.live.Match)
	if err == nil && lookup.Revision == 0 {
		lookup.Match, lookup.Doubt, err = f.tier.LookUpID(f.t.Context(), moved.live.Match, false)
	}
	if err != nil || lookup.Revision == 0 && lookup.Doubt != nil {
		return errors.Join(err, lookup.Doubt)
	} else if lookup.Key() != moved.Key() || !lookup.IsFinished() || !lookup.IsKept() || lookup.Object.Name != moved.Object.Name ||
		!slices.Equal(lookup.Decision.GetEpoch(1).Frames, moved.Decision.GetEpoch(1).Frames) {
		f.t.Fatalf("after %v, the record is %+v; expected the kept recording of the bucket", history, lookup.Match)
	}
	return nil
}

// requireRecording repeats an import and a lookup that have timed out on a busy machine.
func (f *movingFixture) requireRecording(moved movedMatch, history any) {
	f.t.Helper()
	testenv.WaitUntil(f.t, time.Minute, func() error { return errors.Join(f.ImportMatches(f.t.Context()), f.checkRecording(moved, history)) })
}

func (f *movingFixture) requireRestore(saved cluster.MatchRecord) (result cluster.RestoreResult) {
	f.t.Helper()
	testenv.WaitUntil(f.t, time.Minute, func() (err error) {
		result, err = f.RestoreMatches(f.t.Context(), []cluster.MatchRecord{saved})
		return err
	})
	return result
}

func TestRestoreOnANewClusterHidesNoMovedMatchAndReturnsNoDeletedOne(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	moved, deleted := f.moveMatch("final"), f.moveMatch("deleted")
	testenv.RequireNoError(t, f.bucket.DeleteMatch(t.Context(), deleted.Key(), deleted.EndedAt))
	f.replaceCluster()
	f.SetFault(s3test.SimulateShutdown)
	_, err := f.RestoreMatches(t.Context(), []cluster.MatchRecord{moved.live})
	testenv.RequireCode(t, err, protocol.CodeUnavailable)
	f.SetFault(nil)
	for _, saved := range []cluster.MatchRecord{moved.live, moved.scheduled} {
		if result := f.requireRestore(saved); result.ExistingCount != 1 {
			t.Errorf("the restore of the %s record has the result %+v, expected an existing match", saved.State, result)
		}
		f.requireRecording(moved, saved.State)
	}
	for _, saved := range []cluster.MatchRecord{deleted.live, deleted.scheduled} {
		if result := f.requireRestore(saved); result.DeletedCount != 1 {
			t.Errorf("the restore of the %s record has the result %+v, expected a deleted match", saved.State, result)
		}
	}
	f.requireImport()
}

func TestTombstoneOfAMoveDeletesNothingWhileListsAreEmpty(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	moved := f.storeMatch("final")
	for _, node := range holderIDs[:2] {
		testenv.RequireNoError(t, f.StoreTombstones(t.Context(), node, []cluster.MatchKey{moved.Key()}))
	}
	f.SetFault(s3test.HideFromLists)
	f.requireRecording(moved, "empty lists")
}

func TestNodeThatMissedAMoveHidesNoRecording(t *testing.T) {
	t.Parallel()
	for _, hasLostEtcd := range []bool{false, true} {
		f := newMovingFixture(t)
		moved := f.moveMatch("final", "a2")
		if f.wipeNodes("a0", "a1"); hasLostEtcd {
			f.startEtcd(largeQuota)
			f.openTier()
		}
		f.SetFault(s3test.SimulateShutdown)
		f.requireImport("final unconfirmed")
		testenv.RequireCode(t, f.checkRecording(moved, "an outage"), protocol.CodeUnavailable)
		f.SetFault(nil)
		if f.requireRecording(moved, "the outage's end"); !f.getSummary("a2", moved.Key()).Deleted {
			t.Error("node a2 still has its copy")
		}
	}
}

// The move has stopped after its record. Only a record in etcd lets the mover write the entry by end time and the later keep.
func TestUnfinishedMoveReturnsToEtcdBeforeItsLastCopyIsDeleted(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	moved := f.storeMatch("final")
	moved.KeepVersion = 3
	f.putMatch(moved.Match)
	f.wipeNodes("a0", "a1")
	f.startEtcd(largeQuota)
	f.openTier()
	f.requireRecording(moved, "a loss of etcd")
	if match := f.findMatch(moved.Key()); !match.IsReleased() || match.KeepVersion != 3 {
		t.Errorf("etcd has %+v, expected a released record with the keep version 3", match)
	}
}

func TestOutageDelaysNoImportOfALiveMatch(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	f.saveMatch("final")
	f.SetFault(s3test.SimulateShutdown)
	f.requireImport("final live")
}

func TestRolledBackLiveRecordIsUnavailableDuringAnOutage(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	moved := f.moveMatch("final")
	testenv.Must(f.Store.PutMatch(t.Context(), store.Match{MatchRecord: moved.live}))(t)
	f.SetFault(s3test.SimulateShutdown)
	f.requireImport("final unconfirmed")
	f.SetFault(nil)
	f.requireRecording(moved, "a rollback")
}

// etcd has returned to the schedule. The nodes have its tombstone, and that of its broadcast unless they are other ones.
func TestRolledBackScheduleOfAMovedMatchIsNotCancelled(t *testing.T) {
	t.Parallel()
	for _, hasBroadcastTombstone := range []bool{true, false} {
		f := newMovingFixture(t)
		moved := f.moveMatch("final")
		if !hasBroadcastTombstone {
			f.wipeNodes(holderIDs...)
		}
		for _, node := range holderIDs {
			testenv.RequireNoError(t, f.StoreTombstones(t.Context(), node, []cluster.MatchKey{moved.Key().FormatScheduleKey()}))
		}
		testenv.Must(f.Store.PutMatch(t.Context(), store.Match{MatchRecord: moved.scheduled}))(t)
		f.SetFault(s3test.SimulateShutdown)
		f.requireImport(map[bool]string{true: "final unconfirmed", false: "final scheduled"}[hasBroadcastTombstone])
		f.SetFault(nil)
		testenv.WaitUntil(t, time.Minute, func() error { // a lookup can time out on a busy machine
			if testenv.RequireNoError(t, f.ImportMatches(t.Context())); f.findMatch(moved.Key()).State == protocol.MatchScheduled {
				return errors.New("the match is still scheduled")
			}
			return nil
		})
		f.requireRecording(moved, "a rollback")
	}
}

// An earlier release has restored the record, and an end request has then decided that it has no frame.
func TestExpiryCheckReplacesARecordThatHidesAKeptRecording(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	moved := f.moveMatch("final")
	var hiding store.Match
	hiding.MatchRecord, _ = inventorytest.NewSettledMatch("final", firstTime, 1, holderIDs...)
	hiding.Incarnation, hiding.RecordVersion = moved.Key(), 100
	hiding = testenv.Must(f.Store.PutMatch(t.Context(), hiding))(t)
	testenv.WaitUntil(t, time.Minute, func() error {
		err := f.CheckStoredState(t.Context(), hiding)
		if err == nil {
			t.Fatal("the record may expire")
		} else if errors.Is(err, store.ErrConflict) {
			return nil
		}
		return err
	})
	f.requireRecording(moved, "the check")
}

func TestKeptRecordingIsReplayableOrUnavailableInAnyOrderOfFaults(t *testing.T) {
	t.Parallel()
	const seedCount, stepCount = 100, 12
	f := newMovingFixture(t)
	faults := []s3test.Fault{nil, nil, s3test.SimulateShutdown, s3test.HideFromLists, s3test.AnswerNotFound}
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawNodes := func() []string {
			return slices.DeleteFunc(slices.Clone(holderIDs), func(string) bool { return random.IntN(2) == 0 })
		}
		staleNodes := drawNodes()
		history, isReleased := []string{fmt.Sprint("seed ", seed, " with the stale nodes ", staleNodes)}, random.IntN(2) == 0
		startMove := f.storeMatch
		if isReleased {
			startMove = f.moveMatch
		}
		moved := startMove(fmt.Sprint("match-", seed), staleNodes...)
		// Each step may fail, and then changes nothing or is repeated by a later one.
		steps := []func() string{
			func() string { nodes := drawNodes(); f.setDownNodes(nodes...); return fmt.Sprint("stop ", nodes) },
			func() string { nodes := drawNodes(); f.wipeNodes(nodes...); return fmt.Sprint("wipe ", nodes) },
			func() string {
				index := random.IntN(len(faults))
				f.SetFault(faults[index])
				return fmt.Sprint("fault ", index)
			},
			func() string { _ = f.ImportMatches(t.Context()); return "import" },
			func() string {
				saved := []cluster.MatchRecord{moved.live, moved.scheduled}[random.IntN(2)]
				_, _ = f.RestoreMatches(t.Context(), []cluster.MatchRecord{saved})
				return fmt.Sprint("restore ", saved.State)
			},
			func() string {
				node := holderIDs[random.IntN(len(holderIDs))]
				_ = f.StoreTombstones(t.Context(), node, []cluster.MatchKey{moved.Key()})
				return "tombstone on " + node
			},
			func() string {
				if match := f.findMatch(moved.Key()); match.IsStored() && match.IsConfirmed() {
					testenv.RequireNoError(t, f.Store.ReleaseMatch(t.Context(), match))
				}
				return "release"
			},
		}
		for range stepCount {
			history = append(history, steps[random.IntN(len(steps))]())
			if err := f.checkRecording(moved, history); err != nil {
				testenv.RequireCode(t, err, protocol.CodeUnavailable)
			}
		}
		f.SetFault(nil)
		f.setDownNodes()
		f.requireRecording(moved, history)
		f.wipeNodes(holderIDs...)
		if match := f.findMatch(moved.Key()); match.Revision != 0 {
			testenv.RequireNoError(t, f.Store.ReleaseMatch(t.Context(), match))
		}
	}
}
