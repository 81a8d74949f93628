package archive

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// Epoch 2 has begun without an archive quorum, and only node c has the last frames of epoch 1.
func TestLaterEpochIsNotListedWhileAnAbsentNodeCanExtendAnEarlierOne(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.storeFrames(26, 45, "c")
	c.isDriverPaused.Store(true)
	reveal := c.hideNode("c")
	c.startEpoch("m", time.Minute).appendFrames(1, 15).waitForState("[{1 15}]")
	c.requireNoSegmentAfter(25)
	c.requireMovieError("", "unavailable")
	c.isDriverPaused.Store(false)
	c.waitForDecision("m", "a", "b")
	reveal()
	c.waitForReplay("m", "map[1:[{1 25}] 2:[{1 15}]] [] complete")
}

func TestCoordinatorDecidesAnEpochThatWasClosedWithoutAnArchiveQuorum(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeploymentWithoutArchives(t, Config{}, time.Hour)
	d.addInitialArchives()
	actions := map[string]string{"ended": "end", "continued": "publish"}
	for id := range actions {
		encoder := d.publishMatch(id)
		encoder.waitUntilSaved(t)
		encoder.Close()
	}
	d.waitForFullReplication()
	d.cutPower(d.archives[0])
	d.cutPower(d.archives[1])
	matches := map[cluster.MatchKey]bool{}
	for id, action := range actions {
		testenv.WaitUntil(t, testTimeout, func() error {
			var match cluster.MatchRecord
			err := d.callAPI(http.MethodPost, "/v1/matches/"+id+"/"+action, nil)
			if d.waitForCall(http.MethodGet, "/v1/matches/"+id+"/assignment", &match); match.Epoch < 2 {
				return fmt.Errorf("match %s has epoch %d: %w", id, match.Epoch, err)
			}
			matches[match.Key()] = true
			return nil
		})
	}
	d.startArchive(d.archives[0])
	d.startArchive(d.archives[1])
	for key := range matches {
		testenv.WaitUntil(t, testTimeout, func() error {
			held, err := d.archives[0].server.store.GetSummary(key)
			if held.Record == nil || held.Record.NeedsDecision() || held.Record.Decision.Floor.Epoch < 2 ||
				fmt.Sprint(held.Record.Decision.GetEpoch(1).Frames) != "[{1 10}]" {
				return fmt.Errorf("the record of %s is %+v; expected frames 1 to 10 below the floor", key, held.Record)
			}
			return err
		})
	}
}
