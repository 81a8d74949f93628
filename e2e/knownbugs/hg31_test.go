//go:build knownbugs

package knownbugs

import (
	"fmt"
	"net/http"
	"testing"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugHG31NextEpochStartsBelowATimestampThatOnlyViewersKnow(t *testing.T) {
	RunIsolated(t, func() {
		const unsavedFrameCount = 180
		c := testcluster.Start(t, localcluster.Spec{Archives: 3})
		encoder := c.StartMatch(t, "final")
		viewer := testenv.Must(c.Client.Watch(t.Context(), "final", client.WatchOptions{}))(t)
		defer viewer.Close()
		frame := testenv.Must(viewer.ReadFrame(t.Context()))(t)
		for _, node := range c.ListNodes(cluster.RoleArchive) {
			node.Kill()
		}
		for range unsavedFrameCount {
			frame = testenv.Must(viewer.ReadFrame(t.Context()))(t)
		}
		encoder.Kill()
		for _, node := range c.Nodes {
			node.Kill()
		}
		testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))
		var grant protocol.Grant
		testenv.WaitUntil(t, testcluster.Timeout, func() error {
			return c.Client.Call(t.Context(), http.MethodPost, "/v1/matches/final/publish?request_id=1", "final", &grant)
		})
		var failures []string
		if base := grant.TimestampBase.Duration(); base <= frame.Timestamp {
			failures = append(failures, fmt.Sprintf("the timestamp base %v is below the viewer's %v", base, frame.Timestamp))
		}
		knownbug.Bug{ID: "HG31", Symptom: "is below the viewer's"}.ExpectFailures(t, failures)
	})
}
