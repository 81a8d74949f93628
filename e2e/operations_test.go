package e2e

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// readyPattern matches the state of a node that is ready. That is slow while the test's own host stalls.
const readyPattern = `(ready|slow)`

// slowSavingWarning marks the other cause of the state slow.
const slowSavingWarning = "Saved slowly"

func TestInvalidArgumentsGetSpecificErrors(t *testing.T) {
	for arguments, expected := range map[string]string{
		"rely":                                     `did you mean`,
		"up --no-such-flag":                        "unknown flag --no-such-flag",
		"up --relays=0":                            "--relays 0 must be between 1 and",
		"up --matches=-1":                          "--matches -1 must be between 0 and",
		"up --listen=8080":                         "must have the form HOST:PORT",
		"up --listen=0.0.0.0:0":                    "requires --credentials",
		"relay --internal-listen=0.0.0.0:0":        "requires --credentials",
		"relay --log-level=loud":                   "--log-level",
		"archive --credentials=missing":            "missing/ca.crt: no such file",
		"origin --coordinators=localhost:1":        "must have the form http://HOST:PORT",
		"status --coordinator=localhost:1":         "must have the form http://HOST:PORT",
		"status --ca=missing.crt":                  "--ca: open missing.crt",
		"drain":                                    "missing flags: --node",
		"token --scope=watch --match=a":            "--token-key: open",
		"token --scope=watch --match=a --ttl=0s":   "--ttl 0s must be at least 1s",
		"credentials --hosts=https://game.example": "without a scheme or port",
	} {
		t.Run(arguments, func(t *testing.T) {
			_, err := testcluster.RunBinary(t, nil, strings.Fields(arguments)...)
			testenv.RequireErrorContains(t, err, expected)
		})
	}
}

func TestTokenAndStatusCommands(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{TLS: true, Archives: 3})
	credentials := c.Spec.CredentialsDirectory
	token := testenv.Must(testcluster.RunBinary(t, []string{"TUVALO_TOKEN_KEY=" + filepath.Join(credentials, auth.TokenKeyFile)},
		"token", "--scope=admin", "--match=*"))(t)
	tokenFile := filepath.Join(t.TempDir(), "token")
	testenv.RequireNoError(t, os.WriteFile(tokenFile, []byte("\uFEFF"+strings.TrimSpace(token)+"\r\n"), 0o600))
	runStatus := func(flags ...string) (string, error) {
		arguments := []string{"status", "--coordinator=" + c.CoordinatorURLs()[0], "--ca=" + filepath.Join(credentials, auth.CAFile)}
		return testcluster.RunBinary(t, nil, append(arguments, flags...)...)
	}

	_, err := runStatus()
	testenv.RequireErrorContains(t, err, `a token with scope "admin" is required`)
	table := testenv.Must(runStatus("--token-file=" + tokenFile))(t)
	for _, node := range c.Nodes {
		if !regexp.MustCompile(node.ID + ` +` + string(node.Role) + ` +` + readyPattern + ` `).MatchString(table) {
			t.Errorf("table does not show %s as ready:\n%s", node.ID, table)
		}
	}
	if strings.Contains(table, slowSavingWarning) {
		t.Errorf("a node without a match has saved slowly:\n%s", table)
	}
	var status cluster.Status
	testenv.RequireNoError(t, json.Unmarshal([]byte(testenv.Must(runStatus("--token="+token, "--json"))(t)), &status))
	if !status.HasQuorum || len(status.Nodes) != len(c.Nodes) {
		t.Errorf("status = %+v, expected a quorum and %d nodes", status, len(c.Nodes))
	}
}

func TestRollingRestartLosesNoFrame(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{TLS: true, Origins: 2, Relays: 2, Archives: 3})
	c.StartMatch(t, "final")
	viewer := testcluster.StartViewer(t, c.Client, "final")
	for _, node := range c.Nodes {
		if node.Index == 0 {
			testenv.RequireNoError(t, node.Stop(testcluster.NewContext(t)))
		} else {
			testenv.Must(c.RunCommand(t, "drain", "--node="+node.ID))(t)
			if httpapi.CallJSON(t.Context(), httpapi.NewClient(nil), http.MethodGet, node.AdminURL+"/readyz", nil, nil) == nil {
				t.Errorf("tuvalo drain returned while %s was still ready", node.ID)
			}
			testenv.RequireNoError(t, node.Wait(testcluster.NewContext(t)))
		}
		viewer.RequireEveryFrame(t, 5)
		testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
	}
	viewer.RequireEveryFrame(t, 30)
	if viewer.Status().ConnectionCount < 2 {
		t.Error("the viewer never changed relay")
	}
}

func TestCertificateRenewalKeepsViewersConnected(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	f := startSecureFixture(t, localcluster.Spec{})
	testenv.Must(testcluster.RunBinary(t, nil, "credentials", "--output-dir="+f.Spec.CredentialsDirectory, "--hosts=renewed.example"))(t)
	renewedOnly := testenv.Must(auth.LoadRole(f.Spec.CredentialsDirectory, cluster.RoleRelay))(t).InternalClientTLS(cluster.RoleCoordinator, cluster.RoleOrigin, cluster.RoleRelay, cluster.RoleArchive)
	renewedOnly.ServerName = "renewed.example"
	for _, node := range f.Nodes {
		for _, address := range []localcluster.Address{node.Public, node.Internal} {
			testenv.WaitUntil(t, testcluster.Timeout, func() error {
				conn, err := tls.Dial("tcp", address.String(), renewedOnly)
				if err == nil {
					conn.Close()
				}
				return err
			})
		}
	}
	testcluster.StartViewer(t, f.Client, "final")
	f.viewer.RequireEveryFrame(t, 30)
	if count := f.viewer.Status().ConnectionCount; count != 1 {
		t.Errorf("the viewer connected %d times, expected once", count)
	}
}

func TestFailoverAfterFirstTokenExpiresNeedsNoCoordinator(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const tokenLifetime = 5 * time.Second
	c := testcluster.Start(t, localcluster.Spec{TLS: true, Relays: 2})
	c.StartMatch(t, "final")
	viewer := testcluster.StartViewer(t, testenv.Must(client.New(client.Options{
		Coordinators: c.CoordinatorURLs(), TLS: c.ClientTLS,
		Token: func(_ context.Context, match string) (string, error) {
			return c.Minter.Mint(auth.ScopeWatch, match, tokenLifetime)
		},
	}))(t), "final")
	time.Sleep(tokenLifetime)
	c.FindNode("coordinator-0").Kill()
	c.FindNode(viewer.Status().Relay).Kill()
	viewer.RequireEveryFrame(t, 30)
}

func TestWebSocketsWithoutCredentialsRefuseOtherSites(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{})
	for id, path := range map[string]string{"relay-0": protocol.SubscribePath, "origin-0": protocol.PublishPath} {
		dialAs := func(host, origin string) error {
			dialer := ws.Dialer{Protocols: []string{protocol.Subprotocol}, Host: host, Header: ws.HandshakeHeaderHTTP{"Origin": {origin}}}
			conn, _, _, err := dialer.Dial(testcluster.NewContext(t), protocol.NewEndpoint(id, c.FindNode(id).PublicURL, path).URL)
			if err == nil {
				conn.Close()
			}
			return err
		}
		testenv.RequireNoError(t, dialAs("localhost", "http://localhost:5173"))
		for _, err := range []error{dialAs("localhost", "https://other.example"), dialAs("other.example", "http://localhost")} {
			if !errors.Is(err, ws.StatusError(http.StatusForbidden)) {
				t.Errorf("%s: error = %v, expected HTTP status 403", id, err)
			}
		}
	}
}
