package catalog

import (
	"testing"

	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The nodes have a backup of video from before the match's end, and the cluster has another directory.
func TestOutageAfterARestoreOfVideoHidesNoRecordingOfAnotherDirectory(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	moved := f.moveMatch("final", holderIDs...)
	f.directory = bucket.NewDirectory()
	f.startEtcd(largeQuota)
	f.openTier()
	f.requireRestore(moved.live) // it succeeds only with an answer of the bucket
	f.SetFault(s3test.SimulateShutdown)
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	f.SetFault(nil)
	f.requireRecording(moved, "an outage")
}
