//go:build knownbugs

package knownbugs

import (
	"fmt"
	"net/http"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// In CORS mode, a browser sends "Origin: null" after a redirect from one foreign origin to another.
// This page's referrer policy omits the Referer header.
func TestKnownBugHG112RedirectedCORSRequestIsRefusedWithoutCredentials(t *testing.T) {
	t.Parallel()
	RunIsolated(t, func() {
		const pageOrigin = "http://localhost:5173"
		c := testcluster.Start(t, localcluster.Spec{Archives: 3})
		c.StartMatch(t, "final")
		sendRequest := func(url, origin string) (status int, location string) {
			request := testenv.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))(t)
			request.Header.Set("Origin", origin)
			response := testenv.Must(http.DefaultTransport.RoundTrip(request))(t)
			defer response.Body.Close()
			return response.StatusCode, response.Header.Get("Location")
		}
		var signedURL string
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			var status int
			if status, signedURL = sendRequest(c.FindNode("coordinator-0").PublicURL+"/v1/matches/final/recording.mp4", pageOrigin); signedURL == "" {
				return fmt.Errorf("the coordinator answers with status %d; expected a redirect", status)
			}
			if status, _ = sendRequest(signedURL, pageOrigin); status != http.StatusOK {
				return fmt.Errorf("the relay answers %s with status %d; expected 200", pageOrigin, status)
			}
			return nil
		})
		var failures []string
		if status, _ := sendRequest(signedURL, "null"); status == http.StatusForbidden {
			failures = append(failures, "the relay refuses the redirected request")
		}
		knownbug.Bug{ID: "HG112", Symptom: "refuses the redirected request"}.ExpectFailures(t, failures)
	})
}
