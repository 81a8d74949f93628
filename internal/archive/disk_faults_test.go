package archive

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Each of diskFaults begins and ends with three healthy archive nodes, which it gets in random order.
// It publishes a match of its own, because its fault matters only while their copies differ.
var diskFaults = []struct {
	name string
	run  func(s *sequence, id string, nodes []*deployedArchive)
}{
	{"damage one disk", (*sequence).damageOneDisk},
	{"fail the first sync of two nodes", (*sequence).failFirstSyncs},
	{"return a lost disk after a decision", (*sequence).returnDiskAfterDecision},
	{"return a snapshot of a lost disk", (*sequence).returnSnapshot},
	{"lose two disks and the coordinator's", (*sequence).loseDisksAndCoordinator},
	{"replay one copy with an empty epoch", (*sequence).replayEmptyEpoch},
	{"lose a node during a decommissioning", (*sequence).loseNodeDuringDecommission},
}

// runDiskFaults applies every fault in random order, and checks all matches so far after each step.
func runDiskFaults(t *testing.T, seed uint64) {
	d := startDeploymentWithoutArchives(t, Config{}, time.Hour)
	d.addInitialArchives()
	s := &sequence{deployment: d, history: newHistory(d), random: rand.New(rand.NewPCG(seed, 1))}
	testenv.RequireNoError(t, s.saveFrames(s.waitForEncoder(firstScheduledID)).Finish(t.Context()))
	for _, index := range s.random.Perm(len(diskFaults)) {
		t.Log(time.Now().Format("15:04:05.000"), diskFaults[index].name)
		diskFaults[index].run(s, fmt.Sprint("match-", index), s.listArchives(true))
		s.recoverCluster()
		s.waitForEqualCopies()
	}
}

func (s *sequence) waitForEncoder(id string) (encoder *recordedEncoder) {
	testenv.WaitUntil(s.t, testTimeout, func() (err error) {
		encoder, err = s.history.startEncoder(s.t.Context(), id)
		return err
	})
	s.t.Cleanup(encoder.Close)
	return encoder
}

func (s *sequence) saveFrames(encoder *recordedEncoder) *recordedEncoder {
	for range 2 + s.random.IntN(20) {
		testenv.RequireNoError(s.t, encoder.writeFrame(1500))
	}
	encoder.waitUntilSaved(s.t)
	return encoder
}

// saveOnTwoNodes stops all nodes. The last one lacks the last frames of the unfinished
// match id, and so does the returned snapshot of the first.
func (s *sequence) saveOnTwoNodes(id string, nodes []*deployedArchive) (*recordedEncoder, *archivetest.Disk) {
	encoder := s.saveFrames(s.waitForEncoder(id))
	s.waitForEqualCopies()
	s.cutPower(nodes[2])
	s.saveFrames(encoder)
	snapshot := nodes[0].disk.CloneAfterPowerLoss(nil)
	s.saveFrames(encoder).Close()
	s.cutPower(nodes[0])
	s.cutPower(nodes[1])
	return encoder, snapshot
}

// emptyTwoDisks permits data_loss for every match but the first, whose End is on all nodes.
func (s *sequence) emptyTwoDisks(nodes []*deployedArchive) {
	nodes[0].disk, nodes[1].disk = archivetest.NewDisk(), archivetest.NewDisk()
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	for key, match := range s.history.matches {
		match.lacksQuorum = key.Name() != firstScheduledID
		match.hasLostDisks = match.lacksQuorum
	}
}

// returnDisk runs a further node on disk until the others have copied the frames of match id.
func (s *sequence) returnDisk(id string, disk *archivetest.Disk) {
	returned := s.addArchiveWithDisk(disk)
	s.waitForRecords(func(match *cluster.MatchRecord) bool {
		return match.Match != id || slices.Contains(match.RetiredArchives, returned.id)
	})
	s.recoverCluster()
	s.destroyArchive(returned)
}

func (s *sequence) destroyArchive(a *deployedArchive) {
	s.cutPower(a)
	s.waitForRemovalResult(a.id, "<nil>")
	a.disk = nil
}

func (s *sequence) waitForRecords(isExpected func(*cluster.MatchRecord) bool) {
	s.t.Helper()
	testenv.WaitUntil(s.t, testTimeout, func() error {
		records, err := s.listRecords("all")
		for _, match := range records {
			if !isExpected(&match) {
				err = fmt.Errorf("a record is %+v", match)
			}
		}
		_ = s.checkMatches() // during faults a replay may fail, but it may not be wrong
		return err
	})
}

func (s *sequence) damageOneDisk(id string, nodes []*deployedArchive) {
	encoder, snapshot := s.saveOnTwoNodes(id, nodes)
	disk := nodes[0].disk
	switch s.random.IntN(4) {
	case 0:
		nodes[0].disk = snapshot
	case 1:
		disk.FlipBit(s.t, []byte(encoder.payloads[len(encoder.payloads)-1]), 0)
	case 2:
		paths := slices.Sorted(maps.Keys(disk.ReadFiles(s.t, archivetest.SegmentDirectory)))
		testenv.RequireNoError(s.t, disk.Remove(paths[s.random.IntN(len(paths))]))
	default:
		for path, content := range disk.ReadFiles(s.t, archivetest.Directory+"/index") {
			if strings.Contains(path, "/MANIFEST-") {
				disk.WriteFile(s.t, path, content[:len(content)-1])
			}
		}
	}
}

func (s *sequence) failFirstSyncs(id string, nodes []*deployedArchive) {
	s.saveOnTwoNodes(id, nodes)
	nodes[0].disk.FailReopenedSyncs.Store(true)
	nodes[1].disk.FailReopenedSyncs.Store(true)
}

func (s *sequence) returnDiskAfterDecision(id string, nodes []*deployedArchive) {
	encoder, _ := s.saveOnTwoNodes(id, nodes)
	oldDisk := nodes[0].disk
	s.emptyTwoDisks(nodes)
	encoder.match.isDestroyed = true
	s.recoverCluster()
	if s.random.IntN(2) == 0 {
		s.waitForCall(http.MethodPost, "/v1/matches/"+id+"/end", nil)
	} else {
		s.saveFrames(s.waitForEncoder(id)).Close()
	}
	encoder.match.isDestroyed = false
	s.returnDisk(id, oldDisk)
}

func (s *sequence) returnSnapshot(id string, nodes []*deployedArchive) {
	encoder, snapshot := s.saveOnTwoNodes(id, nodes)
	s.emptyTwoDisks(nodes)
	encoder.match.isDestroyed = true
	s.recoverCluster()
	s.returnDisk(id, snapshot)
}

func (s *sequence) loseDisksAndCoordinator(id string, nodes []*deployedArchive) {
	encoder, _ := s.saveOnTwoNodes(id, nodes)
	s.emptyTwoDisks(nodes)
	encoder.match.isDestroyed = true
	s.restoreCoordinatorDisk(s.t.TempDir())
	s.startArchive(nodes[0])
	s.startArchive(nodes[1])
	testenv.WaitUntil(s.t, testTimeout, func() error {
		return cmp.Or(nodes[0].server.checkReadiness(), nodes[1].server.checkReadiness())
	})
}

func (s *sequence) replayEmptyEpoch(id string, nodes []*deployedArchive) {
	s.waitForEncoder(id).Close()
	testenv.RequireNoError(s.t, s.saveFrames(s.waitForEncoder(id)).Finish(s.t.Context()))
	s.waitForEqualCopies()
	s.cutPower(nodes[0])
	s.cutPower(nodes[1])
	testenv.WaitUntil(s.t, testTimeout, func() error {
		var match cluster.MatchRecord
		s.waitForCall(http.MethodGet, "/v1/matches/"+id+"/assignment", &match)
		violation, failure := s.history.checkReplay(s.t.Context(), &match)
		testenv.RequireNoError(s.t, violation)
		return failure
	})
}

func (s *sequence) loseNodeDuringDecommission(id string, nodes []*deployedArchive) {
	s.saveFrames(s.waitForEncoder(id)).Close()
	s.waitForEqualCopies()
	replacement := s.addArchiveWithDisk(archivetest.NewDisk())
	s.waitForFullReplication()
	s.isListingDown.Store(true) // the replacement's sweep copies nothing
	defer s.isListingDown.Store(false)
	replacement.disk.SyncMutex.Lock() // nor does a repair that the origin requests
	defer replacement.disk.SyncMutex.Unlock()
	s.waitForCall(http.MethodPost, "/v1/nodes/"+nodes[0].id+"/decommission", nil)
	s.waitForRecords(func(match *cluster.MatchRecord) bool {
		return match.Match != id || slices.Contains(match.Archives, replacement.id)
	})
	s.destroyArchive(nodes[1])
	s.waitForRecords(func(match *cluster.MatchRecord) bool { return !slices.Contains(match.Archives, nodes[1].id) })
	s.waitForCall(http.MethodDelete, "/v1/nodes/"+nodes[0].id+"/decommission", nil)
}

// waitForEqualCopies waits until the three running nodes have the decided record and the same
// records. The status can be a second old, and ignores all records but frames.
func (s *sequence) waitForEqualCopies() {
	s.t.Helper()
	s.waitForRecords(func(match *cluster.MatchRecord) bool {
		var replicas []nodeapi.Replica
		for _, a := range s.archives {
			if a.disk != nil {
				replicas = append(replicas, testenv.Must(a.server.store.GetReplica(match.Key()))(s.t))
			}
		}
		return len(match.RetiringArchives) == 0 && !match.NeedsDecision() && !slices.ContainsFunc(replicas, func(replica nodeapi.Replica) bool {
			held := &replica.Summary
			isVoter := match.Ledgers.GetLast().IsVoter(replica.Node, replica.Process)
			return held.Record == nil || held.Record.RecordVersion < match.RecordVersion || match.State == protocol.MatchLive && !isVoter ||
				!reflect.DeepEqual(listRelevantRecords(match, held), listRelevantRecords(match, &replicas[0].Summary))
		})
	})
}

// listRelevantRecords returns the epochs of held without their descriptors, which can name
// different replica sets, and without the frames that the decision of match excludes.
func listRelevantRecords(match *cluster.MatchRecord, held *record.Summary) []record.EpochSummary {
	var merged record.Summary
	merged.Merge(held) // omits the fields that only one node knows
	epochs := merged.Epochs
	for index := range epochs {
		epoch := &epochs[index]
		epoch.Descriptor, epoch.LastTimestamp = nil, 0
		epoch.Frames = epoch.Frames.Intersect(nodeapi.ListRelevantFrames(&match.Decision, epoch.Epoch))
	}
	return epochs
}
