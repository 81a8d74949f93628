package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestVP8ReplaysIdenticallyAfterAKillOfTheWholeCluster(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const frameCount = 100
	source, sourcePath := mediatest.EncodePattern(t, frameCount, mediatest.TwoLayerVP8), filepath.Join(t.TempDir(), "source.ivf")
	testenv.RequireNoError(t, os.WriteFile(sourcePath, source, 0o600))
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, TLS: true})
	testenv.Must(c.RunCommand(t, "publish", "--match=final", "--input="+sourcePath))(t)
	for _, node := range c.Nodes {
		node.Kill()
	}
	testenv.RequireNoError(t, c.Start(testcluster.NewContext(t)))

	expected := mediatest.DecodePictures(t, source)
	replayed := testenv.Must(c.RunCommand(t, "replay", "--match=final", "--output=-"))(t)
	if actual := mediatest.DecodePictures(t, []byte(replayed)); len(actual) != frameCount || !slices.Equal(actual, expected) {
		t.Fatalf("the %d replayed pictures differ from the source's %d", len(actual), len(expected))
	}
	tail := testenv.Must(c.RunCommand(t, "replay", "--match=final", "--from=3s", "--output=-"))(t)
	if actual := mediatest.DecodePictures(t, []byte(tail)); len(actual) < 10 || len(actual) == frameCount || !slices.Equal(actual, expected[frameCount-len(actual):]) {
		t.Fatalf("the %d pictures from 3 s on are not the source's last GOP", len(actual))
	}
	response := testenv.Must(c.Client.Do(testcluster.NewContext(t), http.MethodGet, "/v1/matches/final/recording", "final"))(t)
	defer response.Body.Close()
	if string(testenv.Must(io.ReadAll(response.Body))(t)) != replayed {
		t.Fatal("the recording differs from the output of tuvalo replay")
	}
}

func TestReplacementArchiveServesAMatchUntilItIsDeleted(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 4, TLS: true})
	testenv.Must(c.RunCommand(t, "publish", "--match=final", "--duration=1s"))(t)
	replayMatch := func() (string, error) { return c.RunCommand(t, "replay", "--match=final", "--output=-") }
	expected := testenv.Must(replayMatch())(t)
	match, spare := removeFirstArchive(t, c)
	waitForSegmentBytes(t, spare, func(size int64) bool { return size > int64(len(expected)) })
	c.FindNode(match.Archives[1]).Kill()
	c.FindNode(match.Archives[2]).Kill()
	testenv.WaitUntil(t, testcluster.Timeout, func() error { // the spare may still be syncing
		actual, err := replayMatch()
		if err == nil && actual != expected {
			t.Fatalf("the replacement returned %d bytes that differ from the original %d", len(actual), len(expected))
		}
		return err
	})

	_, err := c.RunCommand(t, "delete", "--match=final") // it takes effect, but one tombstone does not confirm it
	testenv.RequireErrorContains(t, err, "1 archive nodes have stored the deletion")
	_, err = replayMatch()
	testenv.RequireErrorContains(t, err, "unknown_match")
	waitForSegmentBytes(t, spare, func(size int64) bool { return size < 1000 })
	testenv.RequireNoError(t, c.FindNode(match.Archives[1]).Start())
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		_, err := c.RunCommand(t, "delete", "--match=final")
		return err
	})
}

func TestLiveMatchSavesOnTheReplacementOfARemovedArchive(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 4})
	publisher := publishOneFrame(t, c, "final")
	match, spare := removeFirstArchive(t, c)
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var moved cluster.MatchRecord
		err := c.Client.Call(t.Context(), http.MethodGet, "/v1/matches/final/assignment", auth.AnyMatch, &moved)
		if err == nil && (moved.NeedsDecision() || moved.Ledgers.GetLast().FindMember(spare.ID).Process == "") {
			return fmt.Errorf("%s is not a voter of the only open ledger: %+v", spare.ID, moved.Ledgers)
		}
		return err
	})
	c.FindNode(match.Archives[1]).Kill()
	testenv.Must(publisher.WriteFrame(client.EncodedFrame{Timestamp: time.Second, Payload: []byte{1}}))(t)
	testenv.RequireNoError(t, publisher.Finish(testcluster.NewContext(t)))
}

// removeFirstArchive returns the record of match "final" before the removal, and the replacement node.
func removeFirstArchive(t *testing.T, c *testcluster.Cluster) (cluster.MatchRecord, *localcluster.Node) {
	t.Helper()
	var match cluster.MatchRecord
	testenv.RequireNoError(t, c.Client.Call(testcluster.NewContext(t), http.MethodGet, "/v1/matches/final/assignment", auth.AnyMatch, &match))
	archives := c.ListNodes(cluster.RoleArchive)
	spare := archives[slices.IndexFunc(archives, func(node *localcluster.Node) bool { return !slices.Contains(match.Archives, node.ID) })]

	c.FindNode(match.Archives[0]).Kill()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		_, err := c.RunCommand(t, "remove-node", "--node="+match.Archives[0])
		return err
	})
	return match, spare
}

func waitForSegmentBytes(t *testing.T, node *localcluster.Node, isExpected func(size int64) bool) {
	t.Helper()
	testenv.WaitUntil(t, testcluster.Timeout, func() error {
		var size int64
		for _, entry := range testenv.Must(os.ReadDir(filepath.Join(node.DataDirectory, "segments")))(t) {
			info, err := entry.Info()
			if err != nil {
				return err
			}
			size += info.Size()
		}
		if !isExpected(size) {
			return fmt.Errorf("the segments of %s have %d bytes", node.ID, size)
		}
		return nil
	})
}
