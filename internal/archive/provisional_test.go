package archive

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// waitForIndex returns the index of match m once it has segmentCount segments.
func (c *testCluster) waitForIndex(segmentCount int) (index protocol.RecordingIndex) {
	testenv.WaitUntil(c.t, testTimeout, func() (err error) {
		index, err = testenv.Must(c.client.OpenRecording(c.t.Context(), "m"))(c.t).GetIndex(c.t.Context(), "")
		if err == nil && len(index.Segments) != segmentCount {
			err = fmt.Errorf("the index is %+v; expected %d segments", index, segmentCount)
		}
		return err
	})
	return index
}

// The match is interrupted at the end of a GOP, and the next keyframe is later than the estimate.
func TestProvisionalSegmentKeepsItsURLAndBytesIfItsFramesStay(t *testing.T) {
	c := startWithoutRepair(t, 20)
	readResource := func(name string) []byte {
		response := testenv.Must(c.fetchResource(name))(t)
		defer response.Body.Close()
		return testenv.Must(io.ReadAll(response.Body))(t)
	}
	c.recordInterruption("m")
	c.waitForDecision("m")
	listed := c.waitForIndex(2).Segments
	if listed[0].Provisional || !listed[1].Provisional {
		t.Errorf("the segments are %+v; expected only the last to be provisional", listed)
	}
	name := listed[1].Name
	content := readResource(name)
	if playlist := readResource("media.m3u8"); bytes.Contains(playlist, []byte(name)) {
		t.Errorf("the playlist has the provisional segment: %s", playlist)
	}

	c.recordResumption("m")
	keyframe := record.Record{Type: record.TypeFrame, Match: "m", Frame: archivetest.NewFrame("m", 1, 21)}
	keyframe.Timestamp += 58 * time.Microsecond
	for _, node := range c.nodes {
		testenv.RequireNoError(t, node.store.Merge(t.Context(), keyframe))
	}
	c.storeEnd(keyframe.FrameID)
	c.waitForDecision("m")
	c.startRelay(64<<20, unlimitedCapacity{}) // with an empty cache
	if final := c.waitForIndex(3).Segments[1]; final.Provisional || final.End.Duration() != keyframe.Timestamp {
		t.Errorf("the final segment is %+v; expected it to end at %v", final, keyframe.Timestamp)
	}
	if !bytes.Equal(readResource(name), content) {
		t.Errorf("the bytes of %s have changed", name)
	}
	response, err := c.fetchResource("1-11-20-2000001.m4s")
	if err == nil {
		_ = response.Body.Close()
	}
	testenv.RequireErrorContains(t, err, "has no segment")
}
