package archive

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// copyCoordinatorDisk restarts the coordinator, and returns a directory with a copy of its data.
func (d *deployment) copyCoordinatorDisk() string {
	d.stopNode(coordinatorID)
	image := d.t.TempDir()
	testenv.RequireNoError(d.t, os.CopyFS(image, os.DirFS(d.layout.FindNode(coordinatorID).DataDirectory)))
	d.startCoordinator()
	return image
}

// restoreCoordinatorDisk restarts the coordinator on a copy of image.
func (d *deployment) restoreCoordinatorDisk(image string) {
	d.stopNode(coordinatorID)
	d.restoreTimes = append(d.restoreTimes, time.Now())
	directory := d.layout.FindNode(coordinatorID).DataDirectory
	testenv.RequireNoError(d.t, cmp.Or(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(image))))
	d.startCoordinator()
}

// waitForStartupToEnd waits until the coordinator has a quorum and no longer expects further nodes.
func (d *deployment) waitForStartupToEnd() {
	testenv.WaitUntil(d.t, testTimeout, func() error { return d.restoreBackup(membership.MatchPage{}) })
}

func (d *deployment) restoreBackup(backup membership.MatchPage) error {
	return d.client.Post(d.t.Context(), "/v1/restore", auth.AnyMatch, backup, nil)
}

func (d *deployment) waitForCall(method, path string, result any) {
	d.t.Helper()
	testenv.WaitUntil(d.t, testTimeout, func() error { return d.callAPI(method, path, result) })
}

// requireWholeRecording waits until the match that encoder has published is listed and replays whole.
func (d *deployment) requireWholeRecording(encoder *recordedEncoder) {
	d.t.Helper()
	testenv.WaitUntil(d.t, testTimeout, func() error {
		records, err := d.listRecords(string(protocol.MatchEnded))
		for _, match := range records {
			if encoder.history.matches[match.Key()] == encoder.match {
				violation, failure := encoder.history.checkReplay(d.t.Context(), &match)
				testenv.RequireNoError(d.t, violation)
				return failure
			}
		}
		return cmp.Or(err, fmt.Errorf("the ended matches are %+v", records))
	})
}

// restoreScheduleOfPlayedMatch leaves a coordinator that takes the saved match "final" for
// scheduled, and no running archive node. editBackup may change the backup that it restores.
func (d *deployment) restoreScheduleOfPlayedMatch(editBackup func(*membership.MatchPage)) *recordedEncoder {
	d.waitForCall(http.MethodPost, "/v1/matches/final/schedule", nil)
	var backup membership.MatchPage
	d.waitForCall(http.MethodGet, "/v1/backup", &backup)
	editBackup(&backup)
	encoder := d.publishMatch("final")
	testenv.RequireNoError(d.t, encoder.Finish(d.t.Context()))
	for _, a := range d.archives {
		d.stopNode(a.id)
	}
	d.restoreCoordinatorDisk(d.t.TempDir())
	d.waitForStartupToEnd()
	testenv.RequireNoError(d.t, d.restoreBackup(backup))
	return encoder
}

func TestCancellationOfARestoredScheduleDeletesNoRecording(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeployment(t, Config{})
	// A backup of an earlier release names no archive node, so the coordinator takes the schedule for current.
	encoder := d.restoreScheduleOfPlayedMatch(func(backup *membership.MatchPage) {
		*backup = membership.MatchPage{Records: backup.Records}
	})
	d.waitForCall(http.MethodPost, "/v1/matches/final/end", nil)
	for _, a := range d.archives {
		d.startArchive(a)
	}
	d.requireWholeRecording(encoder)
}

func TestRestoredScheduleGivesNoFinalAnswerAndSharesNoKey(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, Config{})
	first := d.restoreScheduleOfPlayedMatch(func(*membership.MatchPage) {})
	for _, request := range [][2]string{
		{http.MethodGet, "final/replay-ticket"}, {http.MethodPost, "final/watch"}, {http.MethodPost, "final/end"},
		{http.MethodDelete, "final"}, {http.MethodGet, "unlisted"},
	} {
		testenv.RequireCode(t, d.callAPI(request[0], "/v1/matches/"+request[1], nil), protocol.CodeUnavailable)
	}
	d.waitForCall(http.MethodPost, "/v1/matches/final/watch?wait=true", nil)

	second := d.publishMatch("final")
	for _, a := range d.archives {
		d.startArchive(a)
	}
	testenv.RequireNoError(t, second.Finish(t.Context()))
	d.requireWholeRecording(first)
	d.requireWholeRecording(second)
}

func TestRetentionDoesNotDeleteAKeptMatchOnTheWordOfOneNode(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeployment(t, Config{})
	kept := d.publishMatch("kept")
	testenv.RequireNoError(t, cmp.Or(kept.Finish(t.Context()), d.publishMatch("other").Finish(t.Context())))
	image := d.copyCoordinatorDisk()
	d.waitForFullReplication()
	d.stopNode(d.archives[0].id)
	d.waitForCall(http.MethodPost, "/v1/matches/kept/keep", nil)
	d.stopNode(d.archives[1].id)
	d.stopNode(d.archives[2].id)

	d.config.RetentionAge = time.Nanosecond
	d.restoreCoordinatorDisk(image)
	d.startArchive(d.archives[0])
	d.waitForStartupToEnd()
	d.requireMatches("[kept other]")
	d.startArchive(d.archives[1])
	d.requireMatches("[kept]")
	d.requireWholeRecording(kept)
}

func TestKeepOverridesChangesThatItsRecordLacks(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, Config{})
	testenv.RequireNoError(t, d.publishMatch("final").Finish(t.Context()))
	var match cluster.MatchRecord
	d.waitForCall(http.MethodGet, "/v1/matches/final/assignment", &match)

	// The nodes have stored a keep and its removal, which the coordinator has lost.
	nodes := nodeapi.NewClient(d.originRuntime.Membership.View, nil)
	defer nodes.Close()
	match.KeepVersion = 2
	for _, id := range match.Archives {
		testenv.WaitUntil(t, testTimeout, func() error {
			return (<-nodeapi.CallNodes[any](t.Context(), nodes, []string{id}, nodeapi.RecordsPath, []any{match})).Err
		})
	}
	d.waitForCall(http.MethodPost, "/v1/matches/final/keep", nil)
	d.waitForCall(http.MethodGet, "/v1/matches/final/assignment", &match)
	if match.KeepVersion != 3 {
		t.Errorf("keep_version = %d, expected 3, which exceeds that of the nodes", match.KeepVersion)
	}
}

// Origins forget an End once a coordinator has recorded it, so a restored one can grant another epoch during an archive outage.
func TestEpochOfARestoredCoordinatorDoesNotUndoADecidedEnd(t *testing.T) {
	t.Parallel()
	d := startDeploymentWithoutArchives(t, Config{}, time.Hour)
	d.addInitialArchives()
	encoder := d.publishMatch("final")
	image := d.copyCoordinatorDisk()
	testenv.RequireNoError(t, encoder.Finish(t.Context()))
	var match cluster.MatchRecord
	d.waitForCall(http.MethodGet, "/v1/matches/final/assignment", &match)
	for _, a := range d.archives {
		testenv.WaitUntil(t, testTimeout, func() error {
			if held, err := a.server.store.GetSummary(match.Key()); err != nil || !held.GetDecision().IsFinal() {
				return cmp.Or(err, fmt.Errorf("%s has no final decision", a.id))
			}
			return nil
		})
	}
	for _, a := range d.archives {
		d.stopNode(a.id)
	}
	d.restoreCoordinatorDisk(image)
	d.waitForStartupToEnd()
	d.publishMatch("final")
	for _, a := range d.archives {
		d.startArchive(a)
	}
	testenv.WaitUntil(t, testTimeout, func() error {
		var current cluster.MatchRecord
		if err := d.callAPI(http.MethodGet, "/v1/matches/final/assignment", &current); err != nil || !current.IsFinished() {
			return cmp.Or(err, fmt.Errorf("the record is %+v; expected a finished match", current))
		}
		return nil
	})
	d.requireWholeRecording(encoder)
}
