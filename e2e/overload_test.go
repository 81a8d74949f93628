package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestFullOriginsRefuseNewMatchesAndAcceptFailovers(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	f := &secureFixture{Cluster: testcluster.Start(t, localcluster.Spec{Origins: 2, Archives: 3, TLS: true, ConfigureNode: func(node *localcluster.NodeSpec) {
		node.Environment = []string{"TUVALO_MAX_MATCHES=1"}
	}})}
	url, late := f.newPublish(t, "late")
	late.Starting = true
	publishers := []*client.Publisher{publishOneFrame(t, f.Cluster, "first")}
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		if !slices.ContainsFunc(f.ListNodes(cluster.RoleOrigin), func(origin *localcluster.Node) bool {
			return strings.Contains(fetchAdminPage(t, origin, "/metrics"), "\ntuvalo_origin_utilization 1\n")
		}) {
			return errors.New("no origin is full")
		}
		return nil
	})
	publishers = append(publishers, publishOneFrame(t, f.Cluster, "second"))

	requestCount := 0
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		requestCount++
		match := fmt.Sprint("excess-", requestCount)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if err := f.Client.Call(ctx, http.MethodPost, "/v1/matches/"+match+"/publish", match, nil); err == nil || protocol.AsError(err).Code != protocol.CodeOverloaded {
			return fmt.Errorf("publish returned %s; expected overloaded", fmt.Sprint(err))
		}
		return nil
	})
	testenv.RequireErrorContains(t, readHandshakeResult(f.openSocket(t, url, &late)), "no capacity for a new match: match count 1,")

	f.FindNode("origin-0").Kill()
	for _, publisher := range publishers {
		testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
	}
	publishOneFrame(t, f.Cluster, "after-the-ends")
}
