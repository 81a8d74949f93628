package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func fetchArchiveIDs(t *testing.T, c *testcluster.Cluster, match string) []string {
	t.Helper()
	var found cluster.MatchRecord
	testenv.RequireNoError(t, c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/"+match+"/assignment", match, &found))
	return found.Archives
}

// waitForOutput repeats a command until its standard output or its error contains expected.
func waitForOutput(t *testing.T, c *testcluster.Cluster, expected string, arguments ...string) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if actual := fmt.Sprint(c.RunCommand(t, arguments...)); !strings.Contains(actual, expected) {
			return fmt.Errorf("tuvalo %v printed %q; expected %q", arguments, actual, expected)
		}
		return nil
	})
}

func TestEveryNodeOfAMatchCanBeDecommissionedAtOnce(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 6, TLS: true})
	expected := recordMatch(t, c, "ended", 1)
	publisher := publishOneFrame(t, c, "live")
	var commands []*localcluster.Process
	for _, id := range fetchArchiveIDs(t, c, "live") {
		commands = append(commands, testenv.Must(c.StartClient("decommission-"+id, "decommission", "--node="+id))(t))
		t.Cleanup(commands[len(commands)-1].Kill)
	}
	for _, command := range commands {
		testenv.RequireNoError(t, command.Wait(testcluster.NewContext(t)))
	}
	testenv.Must(publisher.WriteFrame(client.EncodedFrame{Timestamp: time.Second, Payload: []byte{1}}))(t)
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	requireRecording(t, c, "ended", expected)
	reader := testenv.Must(c.Client.Replay(t.Context(), "live", client.ReplayOptions{}))(t)
	defer reader.Close()
	for range 2 {
		testenv.Must(reader.ReadFrame())(t)
	}
	waitForOutput(t, c, "Nodes: 6 ", "status")
	waitForOutput(t, c, "Under-replicated matches: 0", "status")
}

func TestRemovalOfNeededCopiesTakesConsentAndIsReportedAsLoss(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	browser, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Archives: 6})
	recordMatch(t, c, "final", 1)
	ids := fetchArchiveIDs(t, c, "final")
	for _, id := range ids[:2] {
		testenv.RequireNoError(t, c.FindNode(id).Stop(t.Context()))
	}
	waitForOutput(t, c, "Under-replicated matches: 1", "status")
	waitForOutput(t, c, "fewer than two copies that are known to be complete, among them final", "remove-node", "--node="+ids[0])
	testenv.RequireNoError(t, c.FindNode(ids[2]).Stop(t.Context()))
	for _, id := range ids {
		waitForOutput(t, c, "Removed "+id, "remove-node", "--node="+id, "--accept-data-loss")
	}
	waitForOutput(t, c, "Matches with LOST frames: 1, among them final", "status")
	_, err := c.RunCommand(t, "replay", "--match=final", "--output=-")
	testenv.RequireErrorContains(t, err, "of epoch 1 are lost")
	testenv.RequireErrorContains(t, err, "data_loss")
	browser.runActions(chromedp.Navigate(c.CoordinatorURLs()[0] + "/replay?match=final"))
	browser.waitUntil("player.state === 'error' && player.shadowRoot.textContent.includes('Part of this recording is lost.')")
}
