package archive

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestSeekStartsAtThePrecedingKeyframe(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 600).waitForState("[{1 600}]")
	c.startEpoch("m", 100*time.Second).appendFrames(1, 30).waitForState("[{1 30}]")
	c.requireRange("m", 30*time.Second, 31*time.Second, "map[1:[{301 311}]] [] complete")
	c.requireRange("m", 29999*time.Millisecond, 30*time.Second, "map[1:[{291 301}]] [] complete")
	c.requireRange("m", 80*time.Second, 100*time.Second, "map[1:[{591 600}] 2:[{1 1}]] [] complete")
	c.requireRange("m", 101500*time.Millisecond, 0, "map[2:[{11 30}]] [] complete")
	c.requireRange("m", 103*time.Second, 0, "bad_request")
	c.requireRange("m", -time.Second, 0, "bad_request")
	c.requireRange("m", 2*time.Second, time.Second, "bad_request")
}

func TestFenceReportsAnEndedEpoch(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 15).finishMatch(15)
	_, err := c.fenceEpoch("m")
	testenv.RequireErrorContains(t, err, "match_ended")
}

func TestRestoredDiskCannotRuleOutAnEnd(t *testing.T) {
	c := startCluster(t, Config{})
	c.cutPower("c")
	w := c.startEpoch("m", 0).appendFrames(1, 5).waitForState("[{1 5}]")
	snapshot := c.nodes["a"].disk.CloneAfterPowerLoss(nil)
	testenv.RequireNoError(t, w.Finish(t.Context(), protocol.FrameID{Epoch: 1, Sequence: 5}))
	c.cutPower("a", "b")
	c.startNode("a", snapshot)
	c.restorePower("c")
	_, err := c.fenceEpoch("m")
	testenv.RequireErrorContains(t, err, "the answer of b is needed")
}

func TestFindEndedMatchesNeedsOneNodeAndFencesNothing(t *testing.T) {
	c := startCluster(t, Config{})
	c.cutPower("c")
	ended, live := c.startEpoch("ended", 0).appendFrames(1, 5), c.startEpoch("live", 0).appendFrames(1, 5)
	ended.finishMatch(5)
	c.cutPower("b")
	successor := ended.assignment
	successor.Epoch++
	// These make several requests. With the race detector, as many summaries of frames would take much of ResponseTimeout.
	absent := live.assignment
	absent.Match, absent.Incarnation = "absent", ""
	matches := append(slices.Repeat([]cluster.Assignment{absent}, 2500), live.assignment, ended.assignment, successor)
	var found map[string]protocol.FrameID
	testenv.WaitUntil(t, testTimeout, func() error { // as coordinators do, because a node that exceeds ResponseTimeout is skipped
		startedAt := time.Now()
		if found = c.driver.FindEndedMatches(t.Context(), matches); len(found) == 0 && time.Since(startedAt) >= nodeapi.ResponseTimeout {
			return errors.New("the query timed out")
		}
		return nil
	})
	if len(found) != 1 || found["ended"] != (protocol.FrameID{Epoch: 1, Sequence: 5}) {
		t.Errorf("found %+v; expected frame 5 of the ended match", found)
	}
	c.restorePower("b")
	live.appendFrames(6, 9).waitForState("[{1 9}]")
}

func TestFencedEpochSavesNothingAndItsUndecidedFramesAreOmitted(t *testing.T) {
	c := startCluster(t, Config{})
	old := c.startEpoch("m", 0).appendFrames(1, 15).waitForState("[{1 15}]")
	last := testenv.Must(c.fenceEpoch("m"))(t).Duration()
	if last != 14*archivetest.FrameInterval {
		t.Fatalf("fenceEpoch returned %v; expected the timestamp of frame 15", last)
	}
	old.appendFrames(16, 20).requireUnchangedState("[{1 15}]")
	current := c.startEpoch("m", last+time.Millisecond)
	c.waitForDecision("m", nodeIDs...)
	c.storeFrames(16, 16, nodeIDs...) // a node that had missed the fence could have stored this frame
	old.waitForState("[{1 15}] fenced")
	current.appendFrames(1, 5).finishMatch(5)
	c.requireReplay("m", "map[1:[{1 15}] 2:[{1 5}]] [] complete")
}

func TestEpochGrantedWithoutQuorumKeepsOverlappingSavedFrames(t *testing.T) {
	c := startCluster(t, Config{})
	old := c.startEpoch("m", 0).appendFrames(1, 25).waitForState("[{1 25}]")
	c.cutPower(nodeIDs...)
	_, err := c.fenceEpoch("m")
	testenv.RequireErrorContains(t, err, "0 of archive nodes [a b c] have answered")
	c.requireReplay("m", "unavailable")
	c.restorePower(nodeIDs...)
	c.startEpoch("m", time.Second).appendFrames(1, 30).finishMatch(30)
	old.appendFrames(26, 27).waitForState("[{1 25}] fenced")
	c.requireRange("m", 0, 2400*time.Millisecond, "map[1:[{1 25}]] [] complete")
	c.requireRange("m", 4*time.Second, 0, "map[2:[{11 30}]] [] complete")
}

func TestRecordingIsWholeOrFails(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("live", 0).appendFrames(1, 5)
	c.startEpoch("m", 0).appendFrames(1, 900).finishMatch(900)
	c.waitForRepair("live", 5, "a")
	c.waitForRepair("m", 900, nodeIDs...)
	var expected bytes.Buffer
	writer := testenv.Must(media.NewWriter(&expected, testConfig))(t)
	for sequence := range uint32(900) {
		testenv.RequireNoError(t, writer.WriteFrame(new(archivetest.NewFrame("m", 1, sequence+1))))
	}
	downloadFile := func(match string) ([]byte, error) {
		response, err := c.client.Do(t.Context(), http.MethodGet, "/v1/matches/"+match+"/recording", match)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		return io.ReadAll(response.Body)
	}
	if actual := testenv.Must(downloadFile("m"))(t); !bytes.Equal(actual, expected.Bytes()) {
		t.Fatalf("the recording of %d bytes differs from the expected %d bytes", len(actual), expected.Len())
	}
	for _, node := range c.nodes {
		node.disk.FlipBit(t, archivetest.NewFrame("m", 1, 899).Payload, 0)
	}
	_, err := downloadFile("m")
	testenv.RequireErrorContains(t, err, io.ErrUnexpectedEOF.Error())
	c.cutPower("b", "c")
	_, err = downloadFile("live")
	testenv.RequireErrorContains(t, err, "too few archive nodes")
	if !strings.HasSuffix(err.Error(), "is complete") {
		t.Errorf("error %q includes the nodes' errors, which can name internal addresses", err)
	}
}
