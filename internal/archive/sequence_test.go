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
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestOperatorSequences")
	seedCount = flag.Uint64("seed-count", 3, "seeds that TestOperatorSequences runs concurrently")
	stepCount = flag.Int("step-count", 30, "actions in each sequence of TestOperatorSequences")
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
	backups    []string
	diskLostAt time.Time
}

var (
	errNotApplicable = errors.New("not applicable")
	errMatchOver     = errors.New("the match is over")
)

var actions = []struct {
	name   string
	weight int
	run    func(*sequence) error
}{
	{"start an encoder", 8, (*sequence).startEncoder},
	{"finish a match", 5, func(s *sequence) error { return s.stopEncoder(errMatchOver) }},
	{"crash an encoder", 1, func(s *sequence) error { return s.stopEncoder(nil) }},
	{"cut power", 4, (*sequence).crashArchives},
	{"restore power", 7, (*sequence).restartArchives},
	{"lose a disk", 3, (*sequence).loseDisk},
	{"decommission", 3, (*sequence).decommissionArchive},
	{"remove", 4, (*sequence).removeArchive},
	{"back up the coordinator", 1, (*sequence).backUpCoordinator},
	{"restore the coordinator", 2, (*sequence).restoreCoordinator},
	{"delete", 2, (*sequence).deleteMatch},
	{"set a clock", 2, (*sequence).setClock},
}

func TestOperatorSequences(t *testing.T) {
	t.Parallel()
	var seeds sync.WaitGroup // they mostly sleep, so -parallel should not limit them
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		seeds.Go(func() { t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) { runSequence(t, seed) }) })
	}
	seeds.Wait()
}

func runSequence(t *testing.T, seed uint64) {
	d := startDeployment(t, []Config{{RetentionAge: time.Hour}, {RetentionAge: 12 * time.Second}, {RetentionMiB: 1}}[seed%3])
	s := &sequence{deployment: d, history: newHistory(d), random: rand.New(rand.NewPCG(seed, 0)), backups: []string{t.TempDir()}}
	t.Cleanup(s.encoders.Wait)
	var indexes []int
	for index, action := range actions {
		indexes = append(indexes, slices.Repeat([]int{index}, action.weight)...)
	}
	for step := 0; step < *stepCount; {
		action := actions[indexes[s.random.IntN(len(indexes))]]
		if err := action.run(s); !errors.Is(err, errNotApplicable) {
			step++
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
	for _, a := range s.archives {
		if a.disk == nil { // a restored coordinator can have forgotten the removal
			_ = s.callAPI(http.MethodDelete, "/v1/nodes/"+a.id+"?accept_data_loss=true", nil)
		} else if s.stopByID[a.id] == nil {
			s.startArchive(a)
		}
	}
	time.Sleep(100 * time.Millisecond)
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
	for _, match := range deleted {
		if !s.history.permitsDeletion(match.Key(), s.config) {
			s.t.Fatalf("match %s was deleted without a reason", match.Key())
		}
	}
	s.history.mutex.Lock()
	unlisted := maps.Clone(s.history.matches)
	maps.DeleteFunc(unlisted, func(_ cluster.MatchKey, match *matchHistory) bool { return len(match.saved) == 0 })
	s.history.mutex.Unlock()
	for _, match := range records {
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

// startEncoder draws from few IDs, so that a restored coordinator grants one again.
func (s *sequence) startEncoder() error {
	ctx, stop := context.WithCancelCause(s.t.Context())
	s.stopEncoders = append(s.stopEncoders, stop)
	id := fmt.Sprint("match-", s.random.IntN(8))
	s.encoders.Go(func() {
		encoder, err := s.history.startEncoder(ctx, id)
		if err != nil {
			return
		}
		defer encoder.Close()
		for err == nil {
			err = cmp.Or(encoder.writeFrame(1500), wait.Sleep(ctx, 30*time.Millisecond))
		}
		if errors.Is(context.Cause(ctx), errMatchOver) {
			_ = encoder.Finish(s.t.Context()) // only acknowledged frames count
		}
	})
	return nil
}

func (s *sequence) stopEncoder(cause error) error {
	if len(s.stopEncoders) == 0 {
		return errNotApplicable
	}
	s.stopEncoders[0](cause)
	s.stopEncoders = s.stopEncoders[1:]
	return nil
}

// listArchives returns nodes that have a disk, in random order.
func (s *sequence) listArchives(isRunning bool) []*deployedArchive {
	selected := slices.DeleteFunc(slices.Clone(s.archives), func(a *deployedArchive) bool {
		return a.disk == nil || (s.stopByID[a.id] != nil) != isRunning
	})
	s.random.Shuffle(len(selected), func(first, second int) { selected[first], selected[second] = selected[second], selected[first] })
	return selected
}

// visitArchives calls visit with one random node, or with all in one of allOdds cases.
func (s *sequence) visitArchives(isRunning bool, allOdds int, visit func(*deployedArchive)) error {
	selected := s.listArchives(isRunning)
	if len(selected) == 0 {
		return errNotApplicable
	} else if s.random.IntN(allOdds) > 0 {
		selected = selected[:1]
	}
	for _, a := range selected {
		s.t.Log(a.id)
		visit(a)
	}
	return nil
}

func (s *sequence) crashArchives() error { return s.visitArchives(true, 4, s.cutPower) }

func (s *sequence) restartArchives() error { return s.visitArchives(false, 2, s.startArchive) }

// loseDisk relies on the status to keep the losses to one at a time.
func (s *sequence) loseDisk() error {
	err := retryAction(func() error {
		s.recoverNodes()
		s.finishDecommissions()
		// The newest frames of a live match count as replicated before the next sweep has copied them.
		if time.Since(s.diskLostAt) < 2*time.Second {
			return errors.New("a disk has just been lost")
		}
		return s.checkFullReplication()
	})
	if err != nil {
		return err
	}
	running := s.listArchives(true)
	s.t.Log(running[0].id)
	s.cutPower(running[0])
	running[0].disk, s.diskLostAt = archivetest.NewDisk(), time.Now()
	s.startArchive(running[0])
	return nil
}

// chooseLeavingArchive starts a node if otherwise fewer than three would remain.
func (s *sequence) chooseLeavingArchive() *deployedArchive {
	candidates := slices.Concat(s.listArchives(true), s.listArchives(false))
	if len(candidates) <= 4 && len(s.archives) < maxArchiveCount {
		s.addArchive()
	} else if len(candidates) <= 3 {
		return nil
	}
	chosen := candidates[s.random.IntN(len(candidates))]
	s.t.Log(chosen.id)
	return chosen
}

func (s *sequence) decommissionArchive() error {
	if leaving := s.chooseLeavingArchive(); leaving != nil {
		return retryAction(func() error { return s.callAPI(http.MethodPost, "/v1/nodes/"+leaving.id+"/decommission", nil) })
	}
	return errNotApplicable
}

func (s *sequence) finishDecommissions() {
	replication := s.fetchStatus().Replication
	for _, a := range s.archives {
		if replication == nil || a.disk == nil {
			continue
		}
		if progress := replication.Decommissions[a.id]; progress != nil && progress.MatchCount == 0 {
			s.t.Logf("finish the decommissioning of %s: %v", a.id, s.stopAndRemove(a))
		}
	}
}

func (s *sequence) removeArchive() error {
	if leaving := s.chooseLeavingArchive(); leaving != nil {
		return s.stopAndRemove(leaving)
	}
	return errNotApplicable
}

// stopAndRemove destroys the node's disk if the coordinator accepts its removal.
func (s *sequence) stopAndRemove(a *deployedArchive) error {
	if len(s.listArchives(true))+len(s.listArchives(false)) <= 3 {
		return errNotApplicable
	}
	if s.stopByID[a.id] != nil {
		s.cutPower(a)
	}
	err := retryAction(func() error { return s.callAPI(http.MethodDelete, "/v1/nodes/"+a.id, nil) })
	if err == nil {
		a.disk, s.diskLostAt = nil, time.Now()
	}
	return err
}

func (s *sequence) backUpCoordinator() error {
	s.stopNode(coordinatorID)
	s.backups = append(s.backups, s.t.TempDir())
	testenv.RequireNoError(s.t, os.CopyFS(s.backups[len(s.backups)-1], os.DirFS(s.layout.FindNode(coordinatorID).DataDirectory)))
	s.startCoordinator()
	return nil
}

func (s *sequence) restoreCoordinator() error {
	s.stopNode(coordinatorID)
	directory, index := s.layout.FindNode(coordinatorID).DataDirectory, s.random.IntN(len(s.backups))
	s.t.Log("backup", index)
	testenv.RequireNoError(s.t, cmp.Or(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(s.backups[index]))))
	s.startCoordinator()
	return nil
}

func (s *sequence) deleteMatch() error {
	ended, err := s.listRecords(string(protocol.MatchEnded))
	if err != nil || len(ended) == 0 {
		return errNotApplicable
	}
	match := ended[s.random.IntN(len(ended))]
	s.t.Log(match.Key())
	s.history.mutex.Lock()
	s.history.ensureMatch(match.Key()).mayBeDeleted = true
	s.history.mutex.Unlock()
	return s.client.DeleteMatch(s.t.Context(), match.Match)
}

// setClock makes one node's clock wrong by up to ten years, and corrects the others.
func (s *sequence) setClock() error {
	const tenYears = 10 * 365 * 24 * time.Hour
	if slices.ContainsFunc(s.archives, func(a *deployedArchive) bool { return a.clockOffset.Swap(0) != 0 }) {
		time.Sleep(1300 * time.Millisecond) // until the coordinator has the corrected reading
	}
	s.archives[s.random.IntN(len(s.archives))].clockOffset.Store(s.random.Int64N(int64(2*tenYears)) - int64(tenYears))
	return nil
}
