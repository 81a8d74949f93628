package archive

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Node a has frames that the decision omits. The coordinator uses its upload, and never fetches that of node b.
func TestUploadHasOnlyTheDecidedFramesAndAnUnusedOneIsRemoved(t *testing.T) {
	server, directory := s3test.Launch(t), bucket.NewDirectory()
	config := server.NewConfig(t)
	c := startCluster(t, Config{SweepInterval: time.Hour, ObjectStore: config})
	server.WaitUntilReady(t)
	for _, node := range c.nodes { // they have started before the server
		testenv.WaitUntil(t, testTimeout, node.objects.bucket.GetProbeError)
	}
	w := c.startEpoch("m", 0).appendFrames(1, 15).waitForState("[{1 15}]")
	c.waitForRepair("m", 15, nodeIDs...)
	w.Close()
	c.arePeersCut.Store(true)
	c.storeFrames(16, 30, "a")
	c.storeFrames(31, 40, nodeIDs...)
	reveal := c.hideNode("a")
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 40})
	request := nodeapi.UploadRequest{Match: c.waitForDecision("m", "b", "c"), URL: config.URL, Directory: directory}
	reveal()
	c.arePeersCut.Store(false)

	uploadMatch := func(request nodeapi.UploadRequest) (response nodeapi.Response[cluster.StoredObject]) {
		for response.Err == nil && response.Body.Name == "" {
			response = <-nodeapi.CallNodes[cluster.StoredObject](t.Context(), c.coordinatorNodes, []string{"a"}, nodeapi.UploadPath, request)
		}
		return response
	}
	longer, otherBucket := request, request
	longer.Match.Decision.Epochs, otherBucket.URL = []cluster.DecidedEpoch{{Epoch: 1, Frames: cluster.NewRangeSet(1, 41)}}, "s3://other"
	testenv.RequireErrorContains(t, uploadMatch(longer).Err, "the node lacks frame")
	testenv.RequireErrorContains(t, uploadMatch(otherBucket).Err, "but the coordinator has s3://other")
	stored := bucket.Record{MatchRecord: request.Match}
	response := uploadMatch(request)
	stored.Object = testenv.Must(response.Body, response.Err)(t)
	unused := testenv.Must(c.nodes["b"].startUpload(t.Context(), &request))(t)
	<-unused.done
	testenv.RequireNoError(t, unused.err)

	target := testenv.Must(bucket.Open(config, func() []string { return []string{directory} }))(t)
	testenv.RequireNoError(t, target.PutRecord(t.Context(), stored))
	for _, node := range c.nodes {
		testenv.RequireNoError(t, node.store.Merge(t.Context(), record.Record{Type: record.TypeTombstone, Match: stored.Key()}))
		testenv.WaitUntil(t, testTimeout, node.objects.bucket.GetProbeError) // the node has started before the server
	}
	testenv.WaitUntil(t, testTimeout, func() error {
		names, _, err := target.Client.ListNames(t.Context(), directory+"/frames/", "", math.MaxInt)
		if len(names) != 1 || names[0] != bucket.FormatFramesName(stored.Key(), &stored.Object) {
			return fmt.Errorf("the uploads are %v (%w), expected only %s", names, err, stored.Object.Name)
		}
		return err
	})
	c.isLookupDown.Store(true) // the URL names only the nodes that have released the match
	c.waitForReplay("m", "map[1:[{1 15} {31 40}]] [{1 16 30}] complete")
	c.requireRange("m", 2500*time.Millisecond, 0, "map[1:[{11 15} {31 40}]] [{1 16 30}] complete")
	testenv.RequireNoError(t, target.DeleteMatch(t.Context(), stored.Key(), stored.EndedAt))
	c.waitForReplay("m", "unknown_match")
}
