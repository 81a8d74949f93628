package e2e

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// finalFixture is the operator of docs/final.md. testdata/browser/final.js is the game and the viewers.
type finalFixture struct {
	*testcluster.Cluster
	mux      *http.ServeMux
	pagePath string
	// obs has the ffmpeg process once the page has asked for it.
	obs atomic.Pointer[rtmpSender]
}

func startFinalFixture(t *testing.T) *finalFixture {
	clipPath := encodeLikeOBS(t, 120, "")
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Relays: 2, Archives: 3, Ingests: 1, TLS: true})
	f := &finalFixture{Cluster: c, mux: http.NewServeMux()}
	testenv.Must(c.RunCommand(t, "schedule", "--match=obs", "--delay=2s"))(t)
	for pattern, run := range map[string]func(node string) error{
		"/kill/{node}": func(node string) error {
			c.FindNode(node).Kill()
			return nil
		},
		"/start-obs": func(string) error {
			f.obs.Store(startRTMPSender(t, clipPath, formatRTMPURL(t, c, "ingest-0", "obs")))
			return nil
		},
		"/stop-obs": func(string) error { return f.obs.Load().Process.Signal(syscall.SIGINT) },
		"/ban": func(string) error {
			_, err := c.RunCommand(t, "revoke", "--subject=user-42", "--duration=2h")
			return err
		},
	} {
		f.mux.HandleFunc("POST "+pattern, func(_ http.ResponseWriter, request *http.Request) {
			if err := run(request.PathValue("node")); err != nil {
				t.Errorf("%s: %v", request.URL, err)
			}
		})
	}
	f.pagePath = "/final.html?" + url.Values{
		"coordinator":  {c.CoordinatorURLs()[0]},
		"publishToken": {testenv.Must(c.MintToken(auth.ScopePublish, "final"))(t)},
		"casterToken":  {testenv.Must(c.MintToken("watch replay undelayed", "final"))(t)},
		"watchToken":   {mintViewerToken(t, c, "user-7")},
		"bannedToken":  {mintViewerToken(t, c, "user-42")},
	}.Encode()
	return f
}

// requireSuccess takes the page's report, and checks that the export of OBS's match has every picture, and that of the game both tracks.
func (f *finalFixture) requireSuccess(t *testing.T, report firefoxReport, gameFileName string) {
	if report.Error != "" {
		t.Fatal(report.Error)
	}
	sender := f.obs.Load()
	_ = sender.Wait() // ffmpeg reports the signal as a failure
	waitForRTMPStreams(t, f.FindNode("ingest-0"), 0)
	testenv.Must(f.RunCommand(t, "end", "--match=obs"))(t)
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if output, err := f.RunCommand(t, "list", "--state=ended"); !strings.Contains(output, "obs") {
			return errors.Join(fmt.Errorf("the ended matches are %q", output), err)
		}
		return nil
	})
	requirePictures(t, exportEndedMatch(t, f.Cluster, "obs"), mediatest.DecodeInput(t, "-i "+sender.copyPath+" -an"))
	path := filepath.Join(t.TempDir(), gameFileName)
	testenv.Must(f.RunCommand(t, "replay", "--match=final", "--output="+path))(t)
	mediatest.RunFFmpeg(t, nil, "-i "+path+" -map 0:v -map 0:a -c copy -f null -")
}

// listCertificateOverrides returns the lines of a cert_override.txt, with which Firefox accepts the nodes of c.
func listCertificateOverrides(t *testing.T, c *testcluster.Cluster) (lines []string) {
	for _, node := range c.Nodes {
		if address, isPublic := strings.CutPrefix(node.PublicURL, "https://"); isPublic {
			conn := testenv.Must((&tls.Dialer{Config: c.ClientTLS}).DialContext(t.Context(), "tcp", address))(t)
			fingerprint := fmt.Sprintf("% X", sha256.Sum256(conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Raw))
			testenv.RequireNoError(t, conn.Close())
			lines = append(lines, fmt.Sprintf("%s:\tOID.2.16.840.1.101.3.4.2.1\t%s\t\n", address, strings.ReplaceAll(fingerprint, " ", ":")))
		}
	}
	return lines
}

func TestChromiumRunsAFinalThroughFailures(t *testing.T) {
	runInParallel(t, browserCoreCount)
	browser, f, reports := startBrowser(t), startFinalFixture(t), make(chan firefoxReport, 1)
	f.mux.Handle("/", http.FileServer(http.Dir("testdata/browser")))
	f.mux.HandleFunc("POST /report", func(_ http.ResponseWriter, request *http.Request) {
		var report firefoxReport
		if err := json.NewDecoder(request.Body).Decode(&report); err != nil {
			report.Error = err.Error()
		}
		reports <- report
	})
	server := httptest.NewServer(f.mux)
	defer server.Close()
	browser.runActions(chromedp.Navigate(server.URL + f.pagePath))
	select {
	case report := <-reports:
		f.requireSuccess(t, report, "final.mp4")
	case <-time.After(2 * testcluster.Timeout):
		t.Error("Chromium posted no report")
	}
}

func TestFirefoxRunsAFinalThroughFailures(t *testing.T) {
	runInParallel(t, browserCoreCount)
	f := startFinalFixture(t)
	f.requireSuccess(t, runFirefox(t, f.mux, f.pagePath, listCertificateOverrides(t, f.Cluster)...), "final.webm")
}
