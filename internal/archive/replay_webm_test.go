package archive

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

// The GOP has several segments, and the stream ends within the second.
func TestWebMStreamContinuesInTheFinishedFile(t *testing.T) {
	const clusterID, unknownSize = "\x1f\x43\xb6\x75", "\x01\xff\xff\xff\xff\xff\xff\xff"
	frames := make([]protocol.Frame, 250)
	for index := range frames {
		frames[index] = protocol.Frame{Payload: []byte{1, byte(index)}, FrameHeader: protocol.FrameHeader{
			FrameID: protocol.FrameID{Epoch: 1, Sequence: uint32(index + 1)}, Kind: protocol.T0, Reference: uint32(index),
			Timestamp: time.Duration(index) * 70 * time.Millisecond,
		}}
	}
	frames[0].Kind = protocol.Keyframe
	c := startWithFrames(t, frames[:190], nodeIDs...)
	fetchClusters := func() []byte {
		response := c.startLimitedRelay(c.getMatch("m"), time.Now().Add(time.Hour))("recording.webm")
		_, clusters, _ := bytes.Cut(response.Body.Bytes(), []byte(clusterID))
		if response.Code != http.StatusOK || len(clusters) == 0 {
			t.Fatalf("status %d: %s", response.Code, response.Body)
		}
		return clusters
	}
	stream := fetchClusters()
	c.mergeFrames(frames[190:], nodeIDs...)
	c.storeEnd(frames[249].FrameID)
	c.waitForDecision("m", nodeIDs...)
	file, sizeOffset := fetchClusters(), bytes.LastIndex(stream, []byte(clusterID))+len(clusterID)
	copy(file[sizeOffset:], unknownSize)
	if !bytes.HasPrefix(file, stream) {
		t.Errorf("the file does not continue the stream's last cluster, whose size is %x", stream[sizeOffset:][:len(unknownSize)])
	}
}
