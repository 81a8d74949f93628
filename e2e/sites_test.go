package e2e

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// getNodeSite puts the node with index i, which is below 10, in site-(i mod 3).
func getNodeSite(id string) string { return fmt.Sprint("site-", (id[len(id)-1]-'0')%3) }

func configureSite(node *localcluster.NodeSpec) {
	node.Environment = append(node.Environment, "TUVALO_SITE="+getNodeSite(node.ID))
}

// newSiteClient returns a client that asks only nodeID, with site as its option and tokenSite as its token's claim.
func newSiteClient(t *testing.T, c *testcluster.Cluster, nodeID, site, tokenSite string) *client.Client {
	t.Helper()
	token := testenv.Must(testcluster.RunBinary(t, nil, "token", "--scope=watch,replay", "--match=*", "--site="+tokenSite,
		"--token-key="+filepath.Join(c.Spec.CredentialsDirectory, auth.TokenKeyFile)))(t)
	siteClient := testenv.Must(client.New(client.Options{
		Coordinators: []string{c.FindNode(nodeID).PublicURL}, TLS: c.ClientTLS, Site: site,
		Token: func(context.Context, string) (string, error) { return strings.TrimSpace(token), nil },
	}))(t)
	t.Cleanup(siteClient.Close)
	return siteClient
}

// waitForTicketSites waits for a ticket whose relays' sites match pattern. A "!" follows one marked as another site.
func waitForTicketSites(t *testing.T, asker *client.Client, pattern string) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		ticket, err := asker.GetTicket(t.Context(), "final")
		sites := ""
		for _, relay := range ticket.Relays {
			sites += strings.TrimPrefix(getNodeSite(relay.Node), "site-") + map[bool]string{true: "!"}[relay.OtherSite]
		}
		if err == nil && (ticket.Full || !regexp.MustCompile("^("+pattern+")$").MatchString(sites)) {
			err = fmt.Errorf("ticket has the sites %q and full %t; expected %q", sites, ticket.Full, pattern)
		}
		return err
	})
}

func TestViewersUseTheirSiteUntilItIsFullOrLost(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{
		Coordinators: 3, Origins: 3, Relays: 6, Archives: 3, TLS: true,
		ConfigureNode: func(node *localcluster.NodeSpec) {
			node.Environment = []string{"TUVALO_MAX_VIEWERS=20"}
			configureSite(node)
		},
	})
	ctx := testcluster.NewContext(t)
	publisher := c.StartMatch(t, "final", "--bitrate-kbps=300")
	if table := testenv.Must(c.RunCommand(t, "status"))(t); !regexp.MustCompile(`site-1 +relay-4`).MatchString(table) {
		t.Errorf("the status lacks the site of relay-4:\n%s", table)
	}

	waitForTicketSites(t, newSiteClient(t, c, "relay-0", "", ""), "00[12]!")
	waitForTicketSites(t, newSiteClient(t, c, "relay-0", "", "site-1"), "11[02]!")
	waitForTicketSites(t, newSiteClient(t, c, "coordinator-0", "site-2", "site-1"), "22[01]!")
	waitForTicketSites(t, newSiteClient(t, c, "relay-0", "unknown", ""), "(.!){3}")
	err := c.Client.Call(ctx, http.MethodPost, "/v1/matches/final/watch?site=a+b", "final", nil)
	testenv.RequireCode(t, err, protocol.CodeBadRequest)
	_, err = testcluster.RunBinary(t, nil, "relay", "--site=a b")
	if err == nil || !strings.Contains(err.Error(), `--site: `) {
		t.Errorf("a relay with an invalid site exited with %v", err)
	}

	var record cluster.MatchRecord
	testenv.RequireNoError(t, c.Client.Call(ctx, http.MethodGet, "/v1/matches/final/assignment", "final", &record))
	site, index := getNodeSite(record.Origins[0]), strings.TrimPrefix(record.Origins[0], "origin-")
	local := newSiteClient(t, c, "relay-"+index, "", "")
	remote := newSiteClient(t, c, strings.Replace(record.Origins[1], "origin", "relay", 1), site, "")
	var viewers []*testcluster.Viewer
	for range 40 {
		viewers = append(viewers, testcluster.StartViewer(t, local, "final"))
	}
	waitForTicketSites(t, local, ".!.*")
	for _, viewer := range viewers[1:] {
		viewer.Close()
	}
	if relay := viewers[0].Status().Relay; getNodeSite(relay) != site {
		t.Fatalf("the first viewer of %s is on %s", site, relay)
	}

	// The viewer loses its relay, its standby and the only server that it asks, and the match its active origin.
	var lost []*localcluster.Node
	for _, node := range c.Nodes {
		if getNodeSite(node.ID) == site {
			testenv.RequireNoError(t, node.Pause())
			lost = append(lost, node)
		}
	}
	viewers[0].WaitForFrames(t, 60)
	waitForTicketSites(t, remote, "(.!){3}")
	for _, node := range lost {
		node.Kill()
	}
	testenv.RequireNoError(t, publisher.Stop(ctx)) // which fails unless every frame is saved
}

func TestBrowserUsesTheRelayOfItsSite(t *testing.T) {
	runInParallel(t, browserCoreCount)
	m := startBrowserMatch(t, localcluster.Spec{Relays: 3, ConfigureNode: configureSite}, smallMatchKbps)
	m.runScript("await embedPlayer(%q, {match: 'final', site: 'site-1'})", m.coordinatorURL)
	m.waitUntil("player.site === 'site-1' && player.statistics?.relay === 'relay-1'")
	m.runScript("player.site = 'site-2'")
	m.waitUntil("player.getAttribute('site') === 'site-2' && player.statistics?.relay === 'relay-2'")
	m.runScript("player.site = 'a&b'")
	m.waitUntil(`player.error?.code === 'bad_request' && player.error.message.includes('site "a&b" must be')`)
	for index := range 3 {
		m.runActions(chromedp.Navigate(fmt.Sprint(m.coordinatorURL, "/watch?match=final&site=site-", index)))
		m.waitUntil("player.statistics?.relay === 'relay-%d'", index)
	}
	m.runActions(chromedp.Navigate(m.coordinatorURL + "/cluster"))
	m.waitUntil("document.body.innerText.includes('Site site-2')")
}
