package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// rotationFixture gives each node its own copy of its credentials, as separate hosts have.
type rotationFixture struct {
	*secureFixture
	t             *testing.T
	hostDirectory string // holds one subdirectory for each node ID
	grantCount    int
}

// runManualStep runs a shell block of the manual's section on rotation.
func (f *rotationFixture) runManualStep(blockIndex int) {
	_, section, _ := strings.Cut(string(testenv.Must(os.ReadFile("../docs/security.md"))(f.t)), "### Rotating the token key")
	command := exec.CommandContext(f.t.Context(), "sh", "-ec", regexp.MustCompile("(?s)```sh(.*?)```").FindAllStringSubmatch(section, -1)[blockIndex][1])
	command.Dir, command.Stderr = f.Spec.CredentialsDirectory, f.t.Output()
	testenv.RequireNoError(f.t, command.Run())
}

// copyKeysAndWait copies token.pub to the nodes, and admits clients until tuvalo status matches expectedPattern.
func (f *rotationFixture) copyKeysAndWait(expectedPattern string, ids ...string) {
	f.t.Helper()
	for _, id := range ids {
		content := testenv.Must(os.ReadFile(filepath.Join(f.Spec.CredentialsDirectory, string(f.FindNode(id).Role), "token.pub")))(f.t)
		testenv.RequireNoError(f.t, os.WriteFile(filepath.Join(f.hostDirectory, id, "token.pub"), content, 0o600))
	}
	testenv.WaitUntil(f.t, testcluster.Timeout, func() error {
		f.requireAdmission()
		status := testenv.Must(f.RunCommand(f.t, "status"))(f.t)
		if !regexp.MustCompile(expectedPattern).MatchString(status) || strings.Contains(status, slowSavingWarning) {
			return fmt.Errorf("status does not match %q, or has %q:\n%s", expectedPattern, slowSavingWarning, status)
		}
		return nil
	})
	f.requireAdmission()
}

// requireAdmission presents a new token to every node of a new ticket and a new grant, without retries.
func (f *rotationFixture) requireAdmission() {
	t := f.t
	t.Helper()
	for _, relay := range testenv.Must(f.Client.GetTicket(t.Context(), "final"))(t).Relays {
		conn := f.openSocket(t, relay.URL, f.newSubscribe(t))
		testenv.RequireNoError(t, readHandshakeResult(conn))
		conn.Close()
	}
	f.grantCount++
	match := fmt.Sprint("match-", f.grantCount)
	_, publish := f.newPublish(t, match)
	var assignment struct{ Origins []string }
	testenv.RequireNoError(t, f.Client.Call(t.Context(), http.MethodGet, "/v1/matches/"+match+"/assignment", match, &assignment))
	for _, id := range assignment.Origins {
		conn := f.openSocket(t, protocol.NewEndpoint(id, f.FindNode(id).PublicURL, protocol.PublishPath).URL, &publish)
		testenv.RequireNoError(t, readHandshakeResult(conn))
		conn.Close()
	}
}

func (f *rotationFixture) waitForReadiness(id string, expectedStatus int, expectedText string) {
	f.t.Helper()
	testenv.WaitUntil(f.t, testcluster.Timeout, func() error {
		response := testenv.Must(httpapi.NewClient(nil).Get(f.FindNode(id).AdminURL + "/readyz"))(f.t)
		defer response.Body.Close()
		if body := string(testenv.Must(io.ReadAll(response.Body))(f.t)); response.StatusCode != expectedStatus || !strings.Contains(body, expectedText) {
			return fmt.Errorf("/readyz of %s = %d %q, expected %d with %q", id, response.StatusCode, body, expectedStatus, expectedText)
		}
		return nil
	})
}

func TestTokenKeyRotationRefusesNoClient(t *testing.T) {
	testenv.RequireProgram(t, "openssl")
	runInParallel(t, clusterCoreCount)
	f, directory := &rotationFixture{t: t, hostDirectory: t.TempDir()}, t.TempDir()
	testenv.RequireNoError(t, auth.CreateCredentials(directory, nil))
	f.secureFixture = startSecureFixture(t, localcluster.Spec{Origins: 2, Relays: 2, CredentialsDirectory: directory, ConfigureNode: func(node *localcluster.NodeSpec) {
		credentials := filepath.Join(f.hostDirectory, node.ID)
		testenv.RequireNoError(t, os.CopyFS(credentials, os.DirFS(filepath.Join(directory, string(node.Role)))))
		node.Arguments = []string{"--credentials=" + credentials}
	}})

	f.runManualStep(0)
	f.copyKeysAndWait(`(?s)relay-0 +relay +`+readyPattern+`.*missing on origin-0, origin-1, relay-0, relay-1\n`, "coordinator-0")
	f.copyKeysAndWait(`missing on origin-1, relay-1\n`, "origin-0", "relay-0")

	// The backend switches although two nodes lack the key.
	f.Minter = testenv.Must(auth.LoadMinterKey(filepath.Join(directory, "new-token.key")))(t)
	f.copyKeysAndWait(`(?s)origin-1 +origin +unready.*relay-1 +relay +unready`)
	for _, id := range []string{"origin-1", "relay-1"} {
		f.waitForReadiness(id, http.StatusServiceUnavailable, "token.pub is outdated")
		if !strings.Contains(f.ReadLogs(t)[id+".log"], "token.pub is outdated") {
			t.Errorf("%s has not logged its outdated key", id)
		}
		f.copyKeysAndWait(id+` +\w+ +`+readyPattern, id)
		f.waitForReadiness(id, http.StatusOK, "")
	}
	f.copyKeysAndWait(`(Token key \w+: on all live nodes\n){2}`)

	// The old key leaves the relays and origins first, while its tokens are still valid.
	oldToken := testenv.Must(testenv.Must(auth.LoadMinter(directory))(t).Mint(auth.ScopeWatch, "final", testcluster.Timeout))(t)
	f.runManualStep(1)
	f.copyKeysAndWait(`missing on origin-0, origin-1, relay-0, relay-1\n`, "origin-0", "origin-1", "relay-0", "relay-1")
	f.copyKeysAndWait(`(?s)origin-1 +origin +`+readyPattern+`.*relay-1 +relay +`+readyPattern, "coordinator-0")
	testenv.RequireCode(t, f.sendFromGameOrigin(t, http.MethodPost, "/v1/matches/final/watch", oldToken), protocol.CodeUnauthorized)
	f.viewer.RequireEveryFrame(t, 1)
}
