package e2e

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// readUnlabeledMetric returns the value of the node's metric with name.
func readUnlabeledMetric(t *testing.T, node *localcluster.Node, name string) float64 {
	t.Helper()
	response := testenv.Must(http.Get(node.AdminURL + "/metrics"))(t)
	defer response.Body.Close()
	found := regexp.MustCompile(`(?m)^` + name + ` (.+)$`).FindSubmatch(testenv.Must(io.ReadAll(response.Body))(t))
	if found == nil {
		t.Fatalf("%s does not export %s", node.ID, name)
	}
	return testenv.Must(strconv.ParseFloat(string(found[1]), 64))(t)
}

func TestOriginStaysWithinItsMemoryLimitDuringAnArchiveOutage(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const memoryLimit, matchCount, frameSize = 96 << 20, 4, 200 << 10
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		if node.Role == cluster.RoleOrigin {
			node.Environment = []string{"GOMEMLIMIT=" + strconv.Itoa(memoryLimit)}
		}
	}})
	c.StartMatch(t, "final")
	viewer := testcluster.StartViewer(t, c.Client, "final")
	var publishers []*client.Publisher
	for index := range matchCount {
		options := client.PublishOptions{Config: protocol.StreamConfig{Codec: "vp8", Width: 640, Height: 360}}
		publishers = append(publishers, testenv.Must(c.Client.Publish(testcluster.NewContext(t), fmt.Sprint("large-", index), options))(t))
		defer publishers[index].Close()
	}
	for _, node := range c.ListNodes(cluster.RoleArchive) {
		node.Kill()
	}
	origin, ctx := c.FindNode("origin-0"), testcluster.NewContext(t)
	for index := 0; index%30 != 0 || readUnlabeledMetric(t, origin, "tuvalo_ingress_bytes_total") < 1.2*memoryLimit; index++ {
		testenv.RequireNoError(t, ctx.Err())
		for _, publisher := range publishers {
			testenv.Must(publisher.WriteFrame(client.EncodedFrame{Timestamp: time.Duration(index) * time.Second / 30, Payload: make([]byte, frameSize)}))(t)
		}
		time.Sleep(time.Second / 30)
	}

	viewer.RequireEveryFrame(t, 30)
	if heapSize := readUnlabeledMetric(t, origin, "go_memstats_heap_inuse_bytes"); heapSize > memoryLimit {
		t.Errorf("the origin's heap has %.0f bytes; its limit is %d", heapSize, memoryLimit)
	}
}
