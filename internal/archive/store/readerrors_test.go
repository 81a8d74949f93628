package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func openRetryingStore(t *testing.T, disk *archivetest.Disk) *testStore {
	options := newOptions(disk)
	options.readErrorTimeout = time.Hour
	return openStoreWithOptions(t, options)
}

// ageReadErrors makes each read error older by age, and its retry due.
func (s *testStore) ageReadErrors(age time.Duration) {
	for id, first := range s.readErrors.bySegment {
		first.failedAt, first.retryAt = first.failedAt-age, 0
		s.readErrors.bySegment[id] = first
	}
}

func (s *testStore) readAllFrames() error {
	return s.ReadFrames(s.t.Context(), "a", 1, s.listFrames("a"), func([]byte) error { return nil })
}

func (s *testStore) hasLostFrames() bool {
	return new(testenv.Must(s.GetSummary("a"))(s.t)).HasLostFrames()
}

func TestReadErrorIsNoLossUntilRetriesHaveFailed(t *testing.T) {
	t.Parallel()
	s := openRetryingStore(t, archivetest.NewDisk())
	s.saveFrames(1, 100, "a")
	s.disk.SetUnreadable(firstSegmentPath, 0, 1)
	requireErrorIs(t, s.readAllFrames(), syscall.EIO)
	requireErrorIs(t, s.Scrub(t.Context(), rate.Inf), errRetrying)
	testenv.RequireNoError(t, s.Reclaim(t.Context()))
	requireEqual(t, "has lost frames before the timeout", s.hasLostFrames(), false)

	s.ageReadErrors(time.Hour)
	testenv.RequireNoError(t, s.Reclaim(t.Context()))
	requireEqual(t, "has lost frames after the timeout", s.hasLostFrames(), true)

	s.disk.SetUnreadable(firstSegmentPath)
	s.ageReadErrors(0)
	testenv.RequireNoError(t, s.Reclaim(t.Context()))
	s.requireFrames("a", 100)
}

// damageNewestSegment returns a store on the disk as it is after a power loss and a flipped bit or a truncation.
func (s *testStore) damageNewestSegment(random *rand.Rand) *testStore {
	disk, ids := s.disk.CloneAfterPowerLoss(nil), testenv.Must(s.segments.listIDs())(s.t)
	path := s.segments.getPath(slices.Max(ids))
	content := disk.ReadFiles(s.t, archivetest.SegmentDirectory)[path]
	if offset := len(content)/4 + random.IntN(len(content)/2); random.IntN(2) == 0 {
		content[offset] ^= 1
	} else {
		content = content[:offset]
	}
	disk.WriteFile(s.t, path, content)
	return openRetryingStore(s.t, disk)
}

func TestScrubFindsDamageToCompactedFramesAfterACrash(t *testing.T) {
	t.Parallel()
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 30, "a", "b", "c")
	s = s.restart()
	testenv.RequireNoError(t, s.Merge(t.Context(), record.Record{Type: record.TypeTombstone, Match: "b"}))
	s.deleteMatch("c")
	s = s.damageNewestSegment(rand.New(rand.NewPCG(1, 1)))
	requireEqual(t, "the compacted segment exists", s.scrubAndReclaim(), false)
	requireEqual(t, "has lost frames", s.hasLostFrames(), true)
	testenv.RequireNoError(t, s.readAllFrames())
}

// After any series of compactions, read errors, crashes and damage, a scrub leaves a summary that
// names only readable frames. Without damage, it names all.
func TestSummaryNamesExactlyTheReadableFrames(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random, s := rand.New(rand.NewPCG(seed, 1)), openRetryingStore(t, archivetest.NewDisk())
		var frameCount uint32
		for step := range 6 {
			deleted := cluster.MatchKey(fmt.Sprint("deleted-", step))
			s.saveFrames(frameCount+1, frameCount+20, "a", deleted+"b", deleted+"c")
			frameCount += 20
			ids := testenv.Must(s.segments.listIDs())(t)
			path := s.segments.getPath(ids[random.IntN(len(ids))])
			if random.IntN(2) == 0 {
				s.disk.SetUnreadable(path, random.Int64N(3))
			}
			testenv.RequireNoError(t, s.rotateSegment(t.Context()))
			s.deleteMatch(deleted + "b")
			s.deleteMatch(deleted + "c")
			if err := s.readAllFrames(); err != nil && !errors.Is(err, syscall.EIO) || s.hasLostFrames() {
				t.Fatalf("seed %d, step %d: a read error caused a loss or the error %v", seed, step, err)
			}
			s.disk.SetUnreadable(path)
			s.ageReadErrors(0)
			testenv.RequireNoError(t, s.Reclaim(t.Context()))
			s.requireFrames("a", frameCount)
			if random.IntN(2) == 0 {
				s = s.damageNewestSegment(random)
				s.scrubAndReclaim()
				if err := s.readAllFrames(); err != nil {
					t.Fatalf("seed %d, step %d: the summary names an unreadable frame after a scrub: %v", seed, step, err)
				}
				s.mergeFrames("a", 1, frameCount) // as repair does
			}
		}
	}
}
