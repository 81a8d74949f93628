package catalog

import (
	"errors"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/coordinator/store"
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

// The etcd of a clone has the hashes of the IDs that its original has moved to another prefix.
func TestCloneWithAnotherPrefixHasNoMovedMatch(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	f.moveMatch("final")
	f.config.URL += "-clone"
	f.openTier()
	var match store.Match
	testenv.WaitUntil(t, 30*time.Second, func() (err error) {
		var doubt error
		match, doubt, err = f.tier.LookUpID(t.Context(), "final", true)
		return errors.Join(doubt, err)
	})
	if match.Revision != 0 {
		t.Errorf("the clone has the match %+v, expected none", match)
	}
}
