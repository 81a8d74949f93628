//go:build knownbugs

package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Each node refuses the coordinator's request for samples, as one of release 1.0.0 does.
func TestKnownBugWA362FenceWithoutSamplesMissesThePresentationTime(t *testing.T) {
	c, expected := startWithPictureAfterAPause(t)
	for id, node := range c.getView().Nodes {
		forwarder := httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(node.InternalURL))(t))
		proxy := httptest.NewServer(httpapi.GuardHandler(forwarder, func(request *http.Request) error {
			if request.URL.Path == nodeapi.SamplesPath {
				return protocol.Errorf(protocol.CodeForbidden, "only relays may read samples")
			}
			return nil
		}))
		t.Cleanup(func() { _ = proxy.Config.Close() }) // proxy.Close would wait for the origin's requests
		c.setAddress(id, proxy.URL)
	}
	var failures []string
	if last, err := c.fenceEpoch("m"); err == nil && last.Duration() < expected {
		failures = append(failures, fmt.Sprintf("the fence returns %v, before the last picture at %v", last.Duration(), expected))
	}
	knownbug.Bug{ID: "WA362", Symptom: "before the last picture"}.ExpectFailures(t, failures)
}
