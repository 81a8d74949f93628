//go:build knownbugs

package knownbugs

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// sharedNamePage requests a ticket twice from the name at %s, and reports the outcomes.
const sharedNamePage = `<script type="module">
import { CoordinatorClient } from '/lib/api.js';
const client = new CoordinatorClient(['%s']);
const requestTicket = () => client.fetchJSON('POST', '/v1/matches/final/watch', '').then(() => 'ticket', (error) => error.code);
await fetch('/outcomes?' + [await requestTicket(), await requestTicket()].join());
</script>`

// The name watch.test has two addresses. The first that gets a request never answers, like a paused relay.
func TestKnownBugHG106BrowserKeepsDialingAPausedAddressOfAName(t *testing.T) {
	t.Parallel()
	RunIsolated(t, func() {
		const port = "8080" // of the test's own network namespace
		hostsPath := filepath.Join(t.TempDir(), "hosts")
		testenv.RequireNoError(t, os.WriteFile(hostsPath, []byte("127.0.0.1 localhost watch.test\n127.0.0.2 watch.test\n"), 0o644))
		testenv.RequireNoError(t, syscall.Mount(hostsPath, "/etc/hosts", "", syscall.MS_BIND, "")) // in the test's own mount namespace
		var pausedAddress atomic.Value
		for _, address := range []string{"127.0.0.1:" + port, "127.0.0.2:" + port} {
			relay := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if pausedAddress.CompareAndSwap(nil, address); pausedAddress.Load() == address {
					<-request.Context().Done()
					return
				}
				w.Header().Set("Access-Control-Allow-Origin", "*")
				_, _ = fmt.Fprint(w, "{}")
			})}
			listener := testenv.Must(net.Listen("tcp", address))(t)
			go func() { _ = relay.Serve(listener) }()
			defer relay.Close()
		}
		outcomes, mux := make(chan string, 1), http.NewServeMux()
		mux.Handle("/lib/", http.FileServer(http.Dir("../../web/static")))
		mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(w, sharedNamePage, "http://watch.test:"+port)
		})
		mux.HandleFunc("/outcomes", func(_ http.ResponseWriter, request *http.Request) { outcomes <- request.URL.RawQuery })
		site := httptest.NewServer(mux)
		defer site.Close()

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		ctx, cancelBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox, chromedp.DisableGPU,
			chromedp.Flag("disable-features", "AsyncDns"), // that resolver reads only the first address of a name
			chromedp.ExecPath(testenv.RequireProgram(t, "chromium")), chromedp.WSURLReadTimeout(testcluster.Timeout))...)
		defer cancelBrowser()
		ctx, cancelTab := chromedp.NewContext(ctx)
		defer cancelTab()
		testenv.Must(chromedp.Run(ctx, chromedp.Navigate(site.URL)))(t)
		var failures []string
		select {
		case outcome := <-outcomes:
			if !strings.Contains(outcome, "ticket") {
				failures = append(failures, "the requests ended with "+outcome)
			}
		case <-ctx.Done():
			t.Fatal("the page reported no outcome")
		}
		// Chromium also dials the second address if the first connection takes 300 ms.
		knownbug.Bug{ID: "HG106", Symptom: "ended with unavailable,unavailable$", IsTimingDependent: true}.ExpectFailures(t, failures)
	})
}
