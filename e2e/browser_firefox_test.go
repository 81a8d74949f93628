package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// firefoxPreferences send Firefox's background requests to a port of the test.
const firefoxPreferences = `user_pref("network.proxy.type", 1);
user_pref("network.proxy.http", "127.0.0.1");
user_pref("network.proxy.http_port", %d);
user_pref("network.proxy.ssl", "127.0.0.1");
user_pref("network.proxy.ssl_port", %[1]d);
user_pref("network.proxy.allow_bypass", false);
user_pref("network.proxy.failover_direct", false);
user_pref("network.connectivity-service.enabled", false);
`

// firefoxReport is posted by testdata/browser/firefox.js.
type firefoxReport struct {
	Error        string
	Live, Replay []struct {
		Timestamp protocol.Microseconds
		Luma      []byte
	}
}

// runFirefox needs no automation protocol, because the page at path runs the steps itself and posts a report.
func runFirefox(t *testing.T, mux *http.ServeMux, path string, certificateOverrides ...string) (report firefoxReport) {
	profile, reports := t.TempDir(), make(chan error, 1)
	mux.Handle("/", http.FileServer(http.Dir("testdata/browser")))
	mux.HandleFunc("POST /report", func(_ http.ResponseWriter, request *http.Request) {
		reports <- json.NewDecoder(request.Body).Decode(&report)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	preferences := fmt.Appendf(nil, firefoxPreferences, server.Listener.Addr().(*net.TCPAddr).Port)
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(profile, "user.js"), preferences, 0o600))
	overrides := []byte(strings.Join(certificateOverrides, ""))
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(profile, "cert_override.txt"), overrides, 0o600))
	program := testenv.RequireProgram(t, "firefox-esr")
	command := exec.Command(program, "--headless", "--no-remote", "--profile", profile, server.URL+path)
	command.Env, command.SysProcAttr = append(os.Environ(), "HOME="+profile), &syscall.SysProcAttr{Setpgid: true}
	testenv.RequireNoError(t, command.Start())
	defer func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
	}()
	select {
	case err := <-reports:
		testenv.RequireNoError(t, err)
	case <-time.After(2*testcluster.Timeout + *outageDuration):
		t.Fatal("Firefox posted no report")
	}
	return report
}

// checkFirefoxPlayback compares luma, because Firefox outputs RGB pictures. Each picture must
// be nearer to its own frame than to the next.
func checkFirefoxPlayback(s *browserSite) {
	const pictureCount, maxMeanError = 15, 1.0
	report := runFirefox(s.t, http.NewServeMux(), "/firefox.html#"+s.url)
	if len(report.Live) != pictureCount || len(report.Replay) != pictureCount {
		s.t.Fatalf("Firefox drew %d live and %d replayed pictures: %s", len(report.Live), len(report.Replay), report.Error)
	}
	if actual, expected := report.Replay[0].Timestamp.Duration(), 500*time.Millisecond; actual != expected {
		s.t.Errorf("the seek ended at %v, expected %v", actual, expected)
	}
	for _, picture := range append(report.Live, report.Replay...) {
		sequence := s.match.findTag(picture.Timestamp).Sequence
		ownError := computeMeanError(picture.Luma, s.match.renderer.RenderPicture(sequence))
		nextError := computeMeanError(picture.Luma, s.match.renderer.RenderPicture(sequence+1))
		if isMatch := ownError < min(nextError, maxMeanError); !isMatch {
			s.t.Errorf("frame %d has a mean luma error of %.2f, and of %.2f against the next frame", sequence, ownError, nextError)
		}
	}
}

func computeMeanError(actual, expected []byte) float64 {
	total := 0
	for index, value := range actual {
		total += int(max(value, expected[index]) - min(value, expected[index]))
	}
	return float64(total) / float64(len(actual))
}
