package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// drawMatchID draws from few IDs, so that some matches get several epochs.
func (s *sequence) drawMatchID() string { return fmt.Sprint("match-", s.random.IntN(8**roundCount)) }

func (s *sequence) startEncoder() error {
	s.runEncoder(s.drawMatchID())
	return nil
}

// runEncoder closes its result once the encoder has started or given up.
func (s *sequence) runEncoder(id string) <-chan struct{} {
	ctx, stop := context.WithCancelCause(s.t.Context())
	s.stopEncoders = append(s.stopEncoders, stop)
	answered := make(chan struct{})
	s.encoders.Go(func() {
		encoder, err := s.history.startEncoder(ctx, id)
		if close(answered); err != nil {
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
	return answered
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

// addReplacement reports whether three nodes remain when one leaves.
func (s *sequence) addReplacement() bool {
	count := len(s.listArchives(true)) + len(s.listArchives(false))
	if count <= nodeapi.ReplicaCount+1 && len(s.archives) < maxArchiveCount {
		s.addArchive()
		count++
	}
	return count > nodeapi.ReplicaCount
}

func (s *sequence) decommissionArchive() error {
	running := s.listArchives(true)
	if len(running) == 0 || !s.addReplacement() {
		return errNotApplicable
	}
	s.t.Log(running[0].id)
	return retryAction(func() error { return s.callAPI(http.MethodPost, "/v1/nodes/"+running[0].id+"/decommission", nil) })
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

// removeArchives replaces up to three of the oldest nodes, as fast as the coordinator allows.
func (s *sequence) removeArchives() (err error) {
	for count := 0; count < nodeapi.ReplicaCount && err == nil; count++ {
		err = s.stopAndRemove(s.archives[slices.IndexFunc(s.archives, func(a *deployedArchive) bool { return a.disk != nil })])
	}
	return err
}

// stopAndRemove destroys the node's disk if the coordinator accepts its removal.
func (s *sequence) stopAndRemove(a *deployedArchive) error {
	if !s.addReplacement() {
		return errNotApplicable
	}
	s.t.Log(a.id)
	if s.stopByID[a.id] != nil {
		s.cutPower(a)
	}
	err := retryAction(func() error { return s.callAPI(http.MethodDelete, "/v1/nodes/"+a.id, nil) })
	if err == nil {
		a.disk, s.diskLostAt = nil, time.Now()
		s.history.mutex.Lock()
		defer s.history.mutex.Unlock()
		s.history.destroyedNodes = append(s.history.destroyedNodes, a.id)
	}
	return err
}

func (s *sequence) backUpCoordinator() error {
	s.backups = append(s.backups, s.copyCoordinatorDisk())
	return nil
}

func (s *sequence) restoreCoordinator() error {
	index := s.random.IntN(len(s.backups))
	s.t.Log("backup", index)
	s.restoreCoordinatorDisk(s.backups[index])
	return nil
}

// restoreDuringOutage asks for some IDs again while no archive node can tell the coordinator that they are taken.
func (s *sequence) restoreDuringOutage() error {
	_ = s.visitArchives(true, 1, s.cutPower)
	err := s.restoreCoordinator()
	s.history.mutex.Lock()
	keys := slices.Sorted(maps.Keys(s.history.matches))
	s.history.mutex.Unlock()
	var answers []<-chan struct{}
	minOutage := time.After(membership.LivenessTimeout + 1500*time.Millisecond)
	for _, key := range keys[:min(len(keys), 4)] {
		answers = append(answers, s.runEncoder(key.Name()))
	}
	for _, answered := range answers { // the coordinator grants once it has given up on the nodes
		<-answered
	}
	<-minOutage // encoders with a grant write unsaved frames meanwhile
	return cmp.Or(err, s.visitArchives(false, 1, s.startArchive))
}

// restoreBackupDuringOutage cancels the restored schedules while no archive node can say that they were played.
func (s *sequence) restoreBackupDuringOutage() error {
	_ = s.visitArchives(true, 1, s.cutPower)
	s.restoreCoordinatorDisk(s.backups[0])
	s.waitForStartupToEnd()
	backup := s.recordBackup
	if s.random.IntN(2) == 0 {
		backup.ArchiveNodes = nil // as in a backup of an earlier release
	}
	err := s.restoreBackup(backup)
	for _, match := range backup.Records {
		if match.State == protocol.MatchScheduled {
			s.t.Log(match.Key(), s.callAPI(http.MethodPost, "/v1/matches/"+match.Match+"/end", nil))
		}
	}
	return cmp.Or(err, s.visitArchives(false, 1, s.startArchive))
}

// scheduleMatch publishes half of its matches at once, which makes the backup stale.
func (s *sequence) scheduleMatch() error {
	id := s.drawMatchID()
	err := s.scheduleID(id)
	if s.random.IntN(2) == 0 {
		s.runEncoder(id)
	}
	return err
}

func (s *sequence) scheduleID(id string) error {
	var backup membership.MatchPage
	err := cmp.Or(s.callAPI(http.MethodPost, "/v1/matches/"+id+"/schedule", nil),
		s.callAPI(http.MethodGet, "/v1/backup", &backup))
	if err == nil {
		s.recordBackup = backup
	}
	return err
}

// keepMatch forbids retention to delete a match from the moment at which that is acknowledged.
func (s *sequence) keepMatch() error {
	records, err := s.listRecords("all")
	if err != nil || len(records) == 0 {
		return errNotApplicable
	}
	match := records[s.random.IntN(len(records))]
	s.t.Log(match.Key())
	err = s.callAPI(http.MethodPost, "/v1/matches/"+match.Match+"/keep", nil)
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	recorded := s.history.ensureMatch(match.Key())
	recorded.mayBeKept, recorded.isKept = true, recorded.isKept || err == nil
	return err
}

func (s *sequence) deleteMatch() error {
	ended, err := s.listRecords(string(protocol.MatchEnded))
	if err != nil || len(ended) == 0 {
		return errNotApplicable
	}
	match := ended[s.random.IntN(len(ended))]
	s.t.Log(match.Key())
	s.history.markDeleted(match.Key())
	return s.client.DeleteMatch(s.t.Context(), match.Match)
}

// setClock makes one node's clock wrong by up to ten years, and corrects the others.
func (s *sequence) setClock() error {
	const tenYears = 10 * 365 * 24 * time.Hour
	for _, a := range s.archives {
		if a.clockOffset.Swap(0) != 0 && s.stopByID[a.id] != nil && s.stopByID[coordinatorID] != nil {
			s.waitForCorrectClock(a.id)
		}
	}
	s.archives[s.random.IntN(len(s.archives))].clockOffset.Store(s.random.Int64N(int64(2*tenYears)) - int64(tenYears))
	return nil
}

// waitForCorrectClock waits until the coordinator has no wrong reading of the clock of node id.
func (s *sequence) waitForCorrectClock(id string) {
	testenv.WaitUntil(s.t, testTimeout, func() error {
		var status cluster.Status
		err := s.callAPI(http.MethodGet, "/v1/status", &status)
		for _, member := range status.Nodes {
			if member.ID == id && member.Live && !member.Load.WallTime.IsZero() && time.Since(member.Load.WallTime).Abs() > time.Minute {
				return fmt.Errorf("the coordinator has the wall time %v of %s", member.Load.WallTime, id)
			}
		}
		return err
	})
}

func (s *sequence) endMatch() error {
	live, err := s.listRecords(string(protocol.MatchLive))
	if err != nil || len(live) == 0 {
		return errNotApplicable
	}
	match := live[s.random.IntN(len(live))]
	s.t.Log(match.Key())
	return s.callAPI(http.MethodPost, "/v1/matches/"+match.Match+"/end", nil)
}
