//go:build knownbugs

package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// compactWithoutCheckpoint moves the records of segment id as release 1.0.0 did. It removes
// their old locations from the index while the new ones are only in memory.
func (s *testStore) compactWithoutCheckpoint(id uint32) {
	ctx, blocks, copier := s.t.Context(), blockSet{}, Copier{store: s.Store, operation: operationRelocate}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	testenv.RequireNoError(s.t, s.rotateSegment(ctx))
	testenv.Must(s.segments.scanSegment(id, 0, func(found *record.Record, _ int64) error {
		blocks[matchBlock{found.Match, location{FrameID: found.FrameID, segment: id}.getBlockID()}] = struct{}{}
		copied := *found
		copied.Payload = slices.Clone(found.Payload)
		return copier.Add(ctx, &copied)
	}))(s.t)
	testenv.RequireNoError(s.t, copier.Flush(ctx))
	testenv.RequireNoError(s.t, s.removeSegment(id, blocks))
}

// Repair and the status rely on the summary. A read corrects it, so the test lists the frames first.
func TestKnownBugLD104ScrubMissesFramesThatAnEarlierReleaseLeftWithoutALocation(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 30, "a")
	s.compactWithoutCheckpoint(1)
	s.requireFrames("a", 30)
	s = s.damageNewestSegment(rand.New(rand.NewPCG(1, 1)))
	s.scrubAndReclaim()
	var failures []string
	if claimed := s.listFrames("a"); s.readAllFrames() != nil {
		failures = append(failures, fmt.Sprintf("after a scrub the summary names the frames %v, and after a read %v", claimed, s.listFrames("a")))
	}
	requireEqual(t, "has lost frames after a read", s.hasLostFrames(), true)
	knownbug.Bug{ID: "LD104", Symptom: "^after a scrub the summary names"}.ExpectFailures(t, failures)
}
