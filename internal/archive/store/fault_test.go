package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The disk is cloned at the instant of an acknowledgement, while checkpoints and
// compaction run concurrently.
func TestPowerLossKeepsEveryAcknowledgedFrame(t *testing.T) {
	const frameCount = 900
	random := rand.New(rand.NewPCG(1, 2))
	s := openStore(t, archivetest.NewDisk())
	disks := map[uint32]*archivetest.Disk{}
	var background sync.WaitGroup
	for sequence := uint32(1); sequence <= frameCount; sequence++ {
		frame := newFrameRecord("a", sequence)
		testenv.RequireNoError(t, s.newVotingSource(frame).Submit(t.Context(), &frame, func(err error) {
			if err == nil && sequence%15 == 0 {
				disks[sequence] = s.disk.CloneAfterPowerLoss([]*rand.Rand{nil, random}[sequence%2])
			}
		}))
		deleted := newFrameRecord(cluster.MatchKey(fmt.Sprint("deleted-", (sequence-1)/200)), sequence)
		if sequence%5 == 0 {
			deleted.Payload = bytes.Repeat(deleted.Payload, 5)
			testenv.RequireNoError(t, s.submitRecords(deleted))
		}
		if sequence%200 == 0 {
			background.Go(func() { s.deleteMatch(deleted.Match) })
		}
	}
	background.Wait()
	requireEqual(t, "power losses", len(disks), frameCount/15)
	for acknowledged, disk := range disks {
		recovered := openStore(t, disk)
		if count := recovered.countReadable("a", 1); count < acknowledged {
			t.Fatalf("recovered %d frames of %d acknowledged", count, acknowledged)
		}
		requireEqual(t, "a torn commit counts as a loss", new(testenv.Must(recovered.GetSummary("a"))(t)).HasLostFrames(), false)
		testenv.RequireNoError(t, recovered.closeOnce())
	}
}

func TestTornTailLosesOnlyTheTornRecord(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 5, "a")
	last, path := newFrameRecord("a", 5), s.segments.getPath(1)
	content := s.disk.ReadFiles(t, archivetest.SegmentDirectory)[path]
	content = content[:len(content)-separatorSize] // this separator follows the sync
	for _, tornSize := range []int{1, len(last.Payload), last.Size() - 5, last.Size() + 3} {
		disk := s.disk.CloneAfterPowerLoss(nil)
		disk.WriteFile(t, path, content[:len(content)-tornSize])
		recovered := openStore(t, disk)
		recovered.requireFrames("a", 4)
		recovered.saveFrames(5, 8, "a")
		recovered.cutPower().requireFrames("a", 8)
	}
}

func TestDiskErrorIsNeverAcknowledgedOrRecovered(t *testing.T) {
	for expected, injectFault := range map[error]func(*archivetest.Disk){
		syscall.EIO: func(disk *archivetest.Disk) { disk.FailNextSync.Store(true) },
		ErrDiskFull: func(disk *archivetest.Disk) { disk.FailWrites.Store(true) },
	} {
		s := openStore(t, archivetest.NewDisk())
		s.saveFrames(1, 5, "a")
		injectFault(s.disk)
		requireErrorIs(t, s.submitRecords(newFrameRecord("a", 6)), expected)
		s.disk.FailWrites.Store(false)
		testenv.WaitUntil(t, time.Minute, s.CheckWritable)
		s.saveFrames(7, 9, "a")
		s.cutPower().requireFrames("a", 9, 6)
		s.rebuildIndex().requireFrames("a", 9, 6) // reads what the page cache still holds
	}
}

func TestFullDiskRefusesFramesButAllowsReadingAndDeletion(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 200, "a", "b", "c", "d")
	before := s.GetUsage().Stored
	s.disk.FreeBytes.Store(testReserveBytes - 1)
	requireErrorIs(t, s.submitRecords(newFrameRecord("a", 201)), ErrDiskFull)
	s.deleteMatch("b")
	if after := s.GetUsage().Stored; after > before*8/10 {
		t.Fatalf("stored bytes went from %d to %d; expected a quarter less", before, after)
	}
	s.requireFrames("a", 200)
	s.disk.FreeBytes.Store(testReserveBytes)
	s.saveFrames(201, 201, "a")
}

func TestFlippedBitCostsOneFrameUntilItIsMergedAgain(t *testing.T) {
	damaged := newFrameRecord("a", 33)
	sizeFieldOffset := -len(damaged.Match) - record.HeaderSize + 6
	for name, findDamage := range map[string]func(*testStore) *testStore{
		"read":    func(s *testStore) *testStore { s.countReadable("a", 1); return s },
		"scrub":   func(s *testStore) *testStore { testenv.RequireNoError(s.t, s.Scrub(t.Context(), rate.Inf)); return s },
		"rebuild": (*testStore).rebuildIndex,
	} {
		for _, offset := range []int{7, sizeFieldOffset} {
			t.Run(fmt.Sprint(name, offset), func(t *testing.T) {
				s := openStore(t, archivetest.NewDisk())
				earlier := s
				s.saveFrames(1, 300, "a", "b")
				s.disk.FlipBit(t, damaged.Payload, offset)
				s = findDamage(s)
				s.requireFrames("a", 300, 33)
				s.requireFrames("b", 300)
				isNamed := new(testenv.Must(s.GetSummary("a"))(t)).GetEpoch(1).Undeniable.Contains(33)
				requireEqual(t, "can deny the frame", !isNamed && s.GetMember().Disk == earlier.GetMember().Disk, false)
				testenv.RequireNoError(t, s.Merge(t.Context(), damaged))
				testenv.RequireNoError(t, s.Scrub(t.Context(), rate.Inf))
				s.cutPower().requireFrames("a", 300)
			})
		}
	}
}

func TestScrubForgetsTheFramesOfAMissingSegment(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 3, "a")
	s = s.restart()
	s.saveFrames(4, 9, "a")
	testenv.RequireNoError(t, s.disk.Remove(s.segments.getPath(1)))
	testenv.RequireNoError(t, s.Scrub(t.Context(), rate.Inf))
	s.requireFrames("a", 9, 1, 2, 3)
	s.cutPower().requireFrames("a", 9, 1, 2, 3)
}

func TestRecordInsideADamagedPayloadIsNotRecovered(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 5, "a")
	tombstone, carrier := record.Record{Type: record.TypeTombstone, Match: "a"}, newFrameRecord("b", 1)
	carrier.Payload = tombstone.Append([]byte("any sixteen byte"))
	testenv.RequireNoError(t, s.submitRecords(carrier))
	s.disk.FlipBit(t, carrier.Payload, 0)
	s.rebuildIndex().requireFrames("a", 5)
}

func TestCorruptIndexIsRebuilt(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 600, "a")
	s = s.restart() // moves the index from Pebble's log to a table
	testenv.RequireNoError(t, s.closeOnce())
	tableCount := 0
	for path, content := range s.disk.ReadFiles(t, archivetest.Directory+"/index") {
		if strings.HasSuffix(path, ".sst") {
			content[20] ^= 1
			s.disk.WriteFile(t, path, content)
			tableCount++
		}
	}
	requireEqual(t, "corrupted tables", tableCount, 1)
	openStore(t, s.disk).requireFrames("a", 600)
}
