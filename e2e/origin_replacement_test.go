package e2e

import (
	"net/http"
	"testing"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func fetchOrigins(t *testing.T, c *testcluster.Cluster, match string) []protocol.Endpoint {
	t.Helper()
	var list protocol.OriginList
	testenv.RequireNoError(t, c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/"+match+"/origins", match, &list))
	return list.Origins
}

func TestMatchOutlivesBothOriginsOfItsGrant(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 4, Archives: 3, TLS: true})
	publisher := c.StartMatch(t, "final", "--bitrate-kbps=300")
	viewer := testcluster.StartViewer(t, c.Client, "final")
	for _, origin := range fetchOrigins(t, c, "final") {
		testenv.RequireNoError(t, c.FindNode(origin.Node).Stop(testcluster.NewContext(t)))
		viewer.WaitForFrames(t, 30)
	}
	testenv.RequireNoError(t, publisher.Stop(testcluster.NewContext(t))) // it fails unless every frame is saved
}

func TestRelayFindsAnAddedOriginForAnOldRouteWithoutCoordinators(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Origins: 3})
	c.StartMatch(t, "final", "--bitrate-kbps=300")
	outdated := testenv.Must(c.Client.GetWaitingTicket(t.Context(), "final"))(t)
	for _, origin := range fetchOrigins(t, c, "final")[:cluster.OriginCount] {
		testenv.RequireNoError(t, c.FindNode(origin.Node).Stop(testcluster.NewContext(t)))
	}
	waitForSnapshotTicket(t, c, func(ticket protocol.Ticket) bool {
		assignment, err := auth.NewInsecure().VerifyAssignment(auth.PurposeRoute, ticket.Route)
		return err == nil && len(assignment.Origins) > cluster.OriginCount
	})
	requireFrameWithoutCoordinator(t, c, outdated)
}

func TestBrowserPublisherOutlivesBothOriginsOfItsGrant(t *testing.T) {
	runInParallel(t, browserCoreCount)
	game, c := startBrowser(t), testcluster.Start(t, localcluster.Spec{Origins: 3, Archives: 3})
	game.openGame(c.CoordinatorURLs()[0], http.NewServeMux())
	game.runScript("await publishGame(%q, {match: 'canvas', bitrateKbps: 300})", c.CoordinatorURLs()[0])
	game.waitUntil("publisher.statistics.savedCount > 0")
	for _, origin := range fetchOrigins(t, c, "canvas") {
		c.FindNode(origin.Node).Kill()
	}
	game.runScript("await publisher.finish()")
	game.waitUntil("publisher.statistics.savedCount === publisher.statistics.frameCount")
}
