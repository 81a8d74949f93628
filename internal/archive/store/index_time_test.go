package store

import (
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// An index time before the commit would let a signed URL reach frames beyond its capture limit.
func TestIndexTimeAfterACrashIsBetweenTheCommitAndTheCrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, archivetest.NewDisk())
		commitTimes := map[uint32]time.Time{}
		for sequence := uint32(2); sequence <= 100; sequence++ {
			s.saveFrames(sequence, sequence, "a")
			commitTimes[sequence] = time.Now()
			time.Sleep(time.Second)
		}
		disk, crashedAt := s.disk.CloneAfterPowerLoss(nil), time.Now()
		time.Sleep(time.Hour)
		keyframes := testenv.Must(openStore(t, disk).ListKeyframes("a", 1, 0, 100))(t)
		requireEqual(t, "keyframe count", len(keyframes), 9)
		for _, keyframe := range keyframes {
			indexedAt, committedAt := time.Unix(keyframe.IndexedAt, 0), commitTimes[keyframe.Sequence]
			if indexedAt.Before(committedAt) || indexedAt.After(crashedAt) {
				t.Errorf("the index time of frame %d is %v; expected %v to %v", keyframe.Sequence, indexedAt, committedAt, crashedAt)
			}
		}
	})
}
