package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	churnMatchCount      = 2000
	churnViewersPerMatch = 2
	churnConcurrency     = 48
	// churnInterval bounds the number of matches that linger at once, and with it the
	// capacity of the nodes' maps, however fast the machine is.
	churnInterval = 12 * time.Millisecond
	// idleResourceCount allows for pooled connections and periodic work. It is 1% of
	// what a leak of one goroutine or descriptor per match would add.
	idleResourceCount = churnMatchCount / 100
)

// heapAllowances are bytes. Coordinators and archive nodes keep an index entry for
// each stored match, and caches of a fixed size. The others keep only the capacity
// that their maps and buffers reached.
var heapAllowances = map[cluster.Role]float64{
	cluster.RoleRelay: 1 << 20, cluster.RoleOrigin: 1 << 20, cluster.RoleCoordinator: 8 << 20, cluster.RoleArchive: 8 << 20,
}

type resourceUsage struct{ goroutineCount, descriptorCount, heapBytes float64 }

func fetchAdminPage(t *testing.T, node *localcluster.Node, path string) string {
	t.Helper()
	response := testenv.Must(http.Get(node.AdminURL + path))(t)
	defer response.Body.Close()
	return string(testenv.Must(io.ReadAll(response.Body))(t))
}

func measureResources(t *testing.T, node *localcluster.Node) (usage resourceUsage) {
	t.Helper()
	parseValue := func(page, label string) (value float64) {
		_, text, _ := strings.Cut(page, "\n"+label+" ")
		testenv.Must(fmt.Sscan(text, &value))(t)
		return value
	}
	for range 2 { // A sync.Pool releases its objects in the second collection.
		// Unlike the metric, this figure excludes the garbage from writing the profile.
		usage.heapBytes = parseValue(fetchAdminPage(t, node, "/debug/pprof/heap?gc=1&debug=1"), "# HeapAlloc =")
	}
	metrics := fetchAdminPage(t, node, "/metrics")
	usage.goroutineCount, usage.descriptorCount = parseValue(metrics, "go_goroutines"), parseValue(metrics, "process_open_fds")
	return usage
}

// runShortMatch publishes keyframes until each viewer has one. Every other viewer
// then leaves, and the rest stay for the end of the match.
func runShortMatch(ctx context.Context, adminClient *client.Client, match string) error {
	ctx, cancel := context.WithTimeout(ctx, testcluster.Timeout)
	defer cancel()
	publisher, err := adminClient.Publish(ctx, match, client.PublishOptions{Config: protocol.StreamConfig{Codec: "vp8", Width: 16, Height: 16}})
	if err != nil {
		return err
	}
	defer publisher.Close()
	frame := client.EncodedFrame{Kind: protocol.Keyframe, Payload: make([]byte, 2048)}
	for index := range churnViewersPerMatch {
		viewer, err := adminClient.Watch(ctx, match, client.WatchOptions{})
		if err != nil {
			return err
		}
		defer viewer.Close()
		for err = context.DeadlineExceeded; errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil; {
			frame.Timestamp += time.Second
			if _, err = publisher.WriteFrame(frame); err == nil {
				readContext, cancelRead := context.WithTimeout(ctx, time.Second)
				_, err = viewer.ReadFrame(readContext)
				cancelRead()
			}
		}
		if err != nil {
			return fmt.Errorf("viewer of %s: %w", match, err)
		}
		if index%2 == 1 {
			viewer.Close()
		}
	}
	return publisher.Finish(ctx)
}

// This test is sequential, so it precedes the parallel ones. It depends on no frame's
// deadline, and outlasts most of the packages that go test runs beside this one.
func TestNodesReleaseResourcesAfterChurn(t *testing.T) {
	skipUnlessSelected(t)
	// The runtime keeps caches per processor, so the heap's idle size would depend on the machine.
	limitCores := func(node *localcluster.NodeSpec) { node.Environment = []string{"GOMAXPROCS=2"} }
	c := testcluster.Start(t, localcluster.Spec{Origins: 2, Relays: 2, Archives: 3, TLS: true, ConfigureNode: limitCores})
	initial := map[string]resourceUsage{}
	for _, node := range c.Nodes {
		initial[node.ID] = measureResources(t, node)
	}
	matches, ctx := errgroup.WithContext(t.Context())
	matches.SetLimit(churnConcurrency)
	for index := range churnMatchCount {
		matches.Go(func() error { return runShortMatch(ctx, c.Client, fmt.Sprint("churn-", index)) })
		time.Sleep(churnInterval)
	}
	testenv.RequireNoError(t, matches.Wait())
	c.Client.Close()

	for _, node := range c.Nodes {
		before, after := initial[node.ID], resourceUsage{}
		testenv.WaitUntil(t, 2*testcluster.Timeout, func() error {
			after = measureResources(t, node)
			if after.goroutineCount <= before.goroutineCount+idleResourceCount &&
				after.descriptorCount <= before.descriptorCount+idleResourceCount &&
				after.heapBytes <= before.heapBytes+heapAllowances[node.Role] {
				return nil
			}
			time.Sleep(time.Second) // Each measurement forces garbage collections.
			return fmt.Errorf("%s went from %+v to %+v", node.ID, before, after)
		})
		t.Logf("%s went from %+v to %+v", node.ID, before, after)
	}
}
