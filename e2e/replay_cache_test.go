package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// startReplayCache runs nginx at address with deploy/nginx/replay-cache.conf. It edits only what an operator edits.
func startReplayCache(t *testing.T, c *testcluster.Cluster, address string) (errorLogPath string) {
	directory, relays := t.TempDir(), c.ListNodes(cluster.RoleRelay)
	errorLogPath = filepath.Join(directory, "error.log")
	certificatePath := filepath.Join(c.Spec.CredentialsDirectory, "relay", "node.pem")
	example := readText(t, "../deploy/nginx/replay-cache.conf")
	for original, replacement := range map[string]string{
		"/var/cache/tuvalo-replays":          filepath.Join(directory, "cache"),
		"relay-1.watch.example.com:443":      relays[0].Public.String(),
		"relay-2.watch.example.com:443":      relays[1].Public.String(),
		"listen 443":                         "listen " + address,
		"/etc/tuvalo/public/fullchain.pem":   certificatePath,
		"/etc/tuvalo/public/privkey.pem":     certificatePath,
		"/etc/ssl/certs/ca-certificates.crt": filepath.Join(c.Spec.CredentialsDirectory, "ca.crt"),
		"proxy_ssl_name watch.example.com":   "proxy_ssl_name node.tuvalo.internal",
	} {
		if !strings.Contains(example, original) {
			t.Fatalf("replay-cache.conf does not contain %q", original)
		}
		example = strings.ReplaceAll(example, original, replacement)
	}
	example = strings.ReplaceAll(example, "/var/log/nginx/error.log", errorLogPath)
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		example += fmt.Sprintf("%s_temp_path %s;\n", module, filepath.Join(directory, module))
	}
	config := fmt.Sprintf("daemon off; pid nginx.pid; user %s; error_log %s; events {} http {\n%s}",
		testenv.Must(user.Current())(t).Username, errorLogPath, example)
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config), 0o600))

	command := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr = t.Output()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	testenv.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait()
		t.Log(readText(t, errorLogPath))
	})
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return errorLogPath
}

func TestNginxExampleCachesReplays(t *testing.T) {
	testenv.RequireProgram(t, "nginx")
	runInParallel(t, clusterCoreCount)
	listener := testenv.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
	cacheAddress := listener.Addr().String()
	c := testcluster.Start(t, localcluster.Spec{
		TLS: true, Relays: 2, Archives: 3,
		ConfigureNode: func(node *localcluster.NodeSpec) {
			node.Environment = append(node.Environment, "TUVALO_REPLAY_URL=https://"+cacheAddress)
		},
	})
	testenv.RequireNoError(t, listener.Close())
	errorLogPath := startReplayCache(t, c, cacheAddress)
	testenv.Must(c.RunCommand(t, "publish", "--match=final", "--duration=3s"))(t)
	waitForBody(t, c, fetchReplayURLs(t, c, "final")[0]+"media.m3u8", func(playlist string) bool {
		return strings.Contains(playlist, "#EXT-X-ENDLIST")
	})
	urls := fetchReplayURLs(t, c, "final")
	cacheURL, relayURL := urls[0], urls[1]
	if !strings.HasPrefix(cacheURL, "https://"+cacheAddress+"/") {
		t.Fatalf("the first URL of the ticket is %s; expected one at %s", cacheURL, cacheAddress)
	}
	_, _, playlist := fetchResource(t, c, cacheURL+"media.m3u8")
	segments := regexp.MustCompile(`(?m)^[^#\n].*$`).FindAllString(playlist, -1)
	if len(segments) != 2 {
		t.Fatalf("the playlist has %d segments; expected 2:\n%s", len(segments), playlist)
	}

	requireRelayResponse := func(name string, expectedStatus int, expectedCacheStatus string, headers ...string) {
		t.Helper()
		_, _, expectedBody := fetchResource(t, c, relayURL+name, headers...)
		status, header, body := fetchResource(t, c, cacheURL+name, headers...)
		cacheStatus := header.Get("X-Cache-Status")
		if status != expectedStatus || cacheStatus != expectedCacheStatus || body != expectedBody {
			t.Fatalf("%s has status %d, cache status %q and %d bytes; expected %d, %q and the relay's %d bytes",
				name, status, cacheStatus, len(body), expectedStatus, expectedCacheStatus, len(expectedBody))
		}
		if origin := header.Get("Access-Control-Allow-Origin"); origin != "*" {
			t.Errorf("%s has Access-Control-Allow-Origin %q; expected *", name, origin)
		}
	}
	requireRelayResponse(segments[0], http.StatusOK, "MISS")
	requireRelayResponse(segments[0], http.StatusOK, "HIT")
	requireRelayResponse(segments[0], http.StatusPartialContent, "HIT", "Range", "bytes=100-199")
	// Relays answer 503 for a segment that they no longer list, which must not disable them.
	for range 2 {
		fetchResource(t, c, cacheURL+"1-1-2-3.m4s")
	}
	requireRelayResponse("recording.mp4", http.StatusPartialContent, "", "Range", "bytes=50000-59999")

	forgedURL := strings.TrimSuffix(cacheURL, "/") + "AAAA/" + segments[0]
	if status, _, _ := fetchResource(t, c, forgedURL); status != http.StatusUnauthorized {
		t.Errorf("a cached segment with an invalid URL token has status %d; expected 401", status)
	}

	otherRelay := c.ListNodes(cluster.RoleRelay)[0]
	if strings.HasPrefix(relayURL, otherRelay.PublicURL+"/") {
		otherRelay = c.ListNodes(cluster.RoleRelay)[1]
	}
	// nginx alternates between its relays, so one of each two requests first goes to the failed relay.
	// It has an open connection to that one, on which its default timeout exceeds that of this test.
	testenv.RequireNoError(t, otherRelay.Pause())
	for range 2 {
		requireRelayResponse("recording.mp4", http.StatusOK, "")
	}
	otherRelay.Kill()
	requireRelayResponse(segments[1], http.StatusOK, "MISS")
	requireRelayResponse("recording", http.StatusOK, "")
	// nginx logs a failure of the cache's disk at the level crit.
	cachePath := filepath.Join(filepath.Dir(errorLogPath), "cache")
	testenv.RequireNoError(t, os.Rename(cachePath, cachePath+".old"))
	testenv.RequireNoError(t, os.WriteFile(cachePath, nil, 0o600))
	if httpapi.CallJSON(testcluster.NewContext(t), httpapi.NewClient(c.ClientTLS), http.MethodGet, cacheURL+segments[1], nil, nil) == nil {
		t.Error("nginx serves a segment without a cache directory, so this test causes no error to log")
	}
	if strings.Contains(readText(t, errorLogPath), "/v1/recordings/") {
		t.Error("the error log of nginx contains a signed URL")
	}
}
