package e2e

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// serveFinal starts a cluster with credentials, and returns the path of the page that runs a final on it.
func serveFinal(t *testing.T, mux *http.ServeMux) (c *testcluster.Cluster, path string) {
	c = testcluster.Start(t, localcluster.Spec{Origins: 2, Relays: 2, Archives: 3, TLS: true})
	mux.HandleFunc("POST /kill/{node}", func(_ http.ResponseWriter, request *http.Request) {
		c.FindNode(request.PathValue("node")).Kill()
	})
	return c, "/final.html?" + url.Values{
		"coordinator":  {c.CoordinatorURLs()[0]},
		"publishToken": {testenv.Must(c.MintToken(auth.ScopePublish, "final"))(t)},
		"watchToken":   {testenv.Must(c.MintToken("watch replay", "final"))(t)},
	}.Encode()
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

func TestChromiumRunsADelayedFinalThroughFailures(t *testing.T) {
	runInParallel(t, browserCoreCount)
	browser, mux, reports := startBrowser(t), http.NewServeMux(), make(chan firefoxReport, 1)
	_, path := serveFinal(t, mux)
	mux.Handle("/", http.FileServer(http.Dir("testdata/browser")))
	mux.HandleFunc("POST /report", func(_ http.ResponseWriter, request *http.Request) {
		var report firefoxReport
		if err := json.NewDecoder(request.Body).Decode(&report); err != nil {
			report.Error = err.Error()
		}
		reports <- report
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	browser.runActions(chromedp.Navigate(server.URL + path))
	select {
	case report := <-reports:
		if report.Error != "" {
			t.Error(report.Error)
		}
	case <-testcluster.NewContext(t).Done():
		t.Error("Chromium posted no report")
	}
}

func TestFirefoxRunsADelayedFinalThroughFailures(t *testing.T) {
	runInParallel(t, browserCoreCount)
	mux := http.NewServeMux()
	c, path := serveFinal(t, mux)
	if report := runFirefox(t, mux, path, listCertificateOverrides(t, c)...); report.Error != "" {
		t.Error(report.Error)
	}
}
