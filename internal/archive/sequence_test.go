package archive

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/testing/testenv"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of TestOperatorSequences")
	seedCount  = flag.Uint64("seed-count", 4, "seeds that TestOperatorSequences runs concurrently")
	roundCount = flag.Int("round-count", 1, "rounds of actions in each sequence of TestOperatorSequences")
)

// sequence is an operator who does whatever the cluster accepts, without waiting for repair.
// A seed fixes the draws, but not the timing, on which the applicable actions depend.
type sequence struct {
	*deployment
	history *history
	random  *rand.Rand

	encoders     sync.WaitGroup
	stopEncoders []context.CancelCauseFunc
	// backups holds copies of the coordinator's disk. The first is empty.
	backups []string
	// recordBackup is the result of GET /v1/backup after the last schedule.
	recordBackup membership.MatchPage
	diskLostAt   time.Time
}

// firstScheduledID is scheduled in the first backups, and published right after them.
const firstScheduledID = "final"

var (
	errNotApplicable = errors.New("not applicable")
	errMatchOver     = errors.New("the match is over")
)

// A round runs each action count times, in random order.
var actions = []struct {
	name  string
	count int
	run   func(*sequence) error
}{
	{"start an encoder", 6, (*sequence).startEncoder},
	{"finish a match", 4, func(s *sequence) error { return s.stopEncoder(errMatchOver) }},
	{"crash an encoder", 1, func(s *sequence) error { return s.stopEncoder(nil) }},
	{"cut power", 2, (*sequence).crashArchives},
	{"restore power", 4, (*sequence).restartArchives},
	{"lose a disk", 1, (*sequence).loseDisk},
	{"decommission", 1, (*sequence).decommissionArchive},
	{"remove", 1, (*sequence).removeArchives},
	{"back up the coordinator", 1, (*sequence).backUpCoordinator},
	{"restore the coordinator", 1, (*sequence).restoreCoordinator},
	{"restore it during an archive outage", 1, (*sequence).restoreDuringOutage},
	{"delete", 2, (*sequence).deleteMatch},
	{"set a clock", 2, (*sequence).setClock},
	{"end on request", 2, (*sequence).endMatch},
	{"schedule", 2, (*sequence).scheduleMatch},
	{"keep", 2, (*sequence).keepMatch},
	{"restore a backup during an archive outage", 1, (*sequence).restoreBackupDuringOutage},
}

func TestOperatorSequences(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	var seeds sync.WaitGroup // they mostly sleep, so -parallel should not limit them
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		seeds.Go(func() { t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) { runSequence(t, seed) }) })
		seeds.Go(func() { t.Run(fmt.Sprint("disk_faults_seed_", seed), func(t *testing.T) { runDiskFaults(t, seed) }) })
	}
	seeds.Wait()
}

func runSequence(t *testing.T, seed uint64) {
	// Half of the seeds let retention delete nothing, because a deletion can hide a loss.
	configs := []Config{{RetentionAge: 20 * time.Second}, {RetentionAge: time.Hour}, {RetentionMiB: 3}, {RetentionAge: time.Hour}}
	d := startDeployment(t, configs[seed%uint64(len(configs))])
	s := &sequence{deployment: d, history: newHistory(d), random: rand.New(rand.NewPCG(seed, 0)), backups: []string{t.TempDir()}}
	t.Cleanup(s.encoders.Wait)
	testenv.RequireNoError(t, s.scheduleID(firstScheduledID))
	testenv.RequireNoError(t, s.backUpCoordinator())
	d.waitForFullReplication()
	s.runEncoder(firstScheduledID)
	var indexes []int
	for index, action := range actions {
		indexes = append(indexes, slices.Repeat([]int{index}, action.count**roundCount)...)
	}
	s.random.Shuffle(len(indexes), func(first, second int) { indexes[first], indexes[second] = indexes[second], indexes[first] })
	for _, index := range append([]int{0, 0, 1}, indexes...) { // begins with an ended match and two live ones
		action := actions[index]
		if err := action.run(s); !errors.Is(err, errNotApplicable) {
			t.Logf("%s %s: %v", time.Now().Format("15:04:05.000"), action.name, err)
			time.Sleep(time.Duration(s.random.IntN(400)) * time.Millisecond)
			s.finishDecommissions()
			_ = s.checkMatches() // during faults a replay may fail, but it may not be wrong
		}
	}
	s.recoverCluster()
}

// recoverCluster requires that the cluster returns to three copies of every acknowledged frame.
func (s *sequence) recoverCluster() {
	for _, stop := range s.stopEncoders {
		stop(errMatchOver)
	}
	testenv.WaitUntil(s.t, 2*testTimeout, func() error {
		s.recoverNodes()
		return cmp.Or(s.checkMatches(), s.checkFullReplication())
	})
}

func (s *sequence) recoverNodes() {
	for _, stopped := range s.listArchives(false) {
		s.startArchive(stopped)
	}
	time.Sleep(100 * time.Millisecond)
	if status := s.fetchStatus(); status.Replication == nil || countReadyNodes(status) != len(s.stopByID) {
		return
	}
	for _, a := range s.archives {
		if a.disk == nil { // a restored coordinator can have forgotten the removal
			_ = s.callAPI(http.MethodDelete, "/v1/nodes/"+a.id+"?accept_data_loss=true", nil)
		}
	}
}

// retryAction repeats an action while the coordinator has not noticed that a node started or stopped.
func retryAction(action func() error) (err error) {
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if err = action(); err == nil || strings.Contains(err.Error(), "--accept-data-loss") {
			break
		}
	}
	return err
}

// checkMatches stops the test after a wrong replay or deletion. It returns nil if every acknowledged frame was replayed.
func (s *sequence) checkMatches() error {
	deleted, deletedError := s.listRecords("deleted")
	records, err := s.listRecords("all")
	if err = cmp.Or(deletedError, err); err != nil {
		return err
	}
	s.checkDeletions(deleted, records)
	s.history.mutex.Lock()
	unlisted := maps.Clone(s.history.matches)
	maps.DeleteFunc(unlisted, func(_ cluster.MatchKey, match *matchHistory) bool { return len(match.saved) == 0 })
	s.history.mutex.Unlock()
	for _, match := range records {
		if len(match.Archives) == 0 {
			continue // an empty coordinator knew no archive node; an acknowledged frame keeps the match in unlisted
		}
		delete(unlisted, match.Key())
		violation, failure := s.history.checkReplay(s.t.Context(), &match)
		if violation != nil {
			s.t.Fatalf("%v; its record is %+v", violation, match)
		} else if failure != nil && !s.history.permitsDeletion(match.Key(), s.config) {
			err = errors.Join(err, fmt.Errorf("%w; its record is %+v", failure, match))
		}
	}
	for key := range unlisted {
		if !s.history.permitsDeletion(key, s.config) {
			err = errors.Join(err, fmt.Errorf("match %s is not listed", key))
		}
	}
	return err
}
