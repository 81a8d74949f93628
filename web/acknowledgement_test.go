package web

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

func TestGoAndJavaScriptAcknowledgeALargeKeyframeBeforeTheInterval(t *testing.T) {
	const chunkCount = 40 // 640 KiB
	p := newPair(t, startBridge(t), 1)
	p.runCommand("watch", []string{"a"})
	relay := p.FindOpen("a").Accept(protocol.StateHealthy)
	chunk := p.newChunk(protocol.Keyframe, 0)
	chunk.Data, chunk.FrameSize = make([]byte, protocol.MaxChunkDataSize), chunkCount*protocol.MaxChunkDataSize
	for range chunkCount {
		relay.Send(chunk)
		chunk.Offset += protocol.MaxChunkDataSize
	}
	if acks := transporttest.ListReceived[*protocol.Ack](relay); len(acks) != 3 {
		t.Errorf("%d acknowledgements; expected one for the first chunk and one for each 256 KiB after it", len(acks))
	}
}
