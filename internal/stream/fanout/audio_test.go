package fanout

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/protocol"
)

// countingSocket is a VirtualSocket on an unlimited link.
type countingSocket struct {
	writeCount, audioFrameCount int
	chunkBytes                  uint64
	// isBusy is that of the latest Delivery.
	isBusy bool
}

func (s *countingSocket) Transmit(wire []byte) {
	s.writeCount++
	decoder := wsframe.NewDecoder(ws.StateClientSide, protocol.MaxMessageSize)
	decoder.AddInput(bytes.Clone(wire))
	for _, message, err := decoder.DecodeFrame(); err == nil; _, message, err = decoder.DecodeFrame() {
		if protocol.GetType(message) == protocol.TypeDelivery {
			s.isBusy = bytes.Contains(message, []byte(`"busy":true`))
		}
		if protocol.GetType(message) != protocol.TypeChunk {
			continue
		}
		if s.chunkBytes += uint64(len(message)); protocol.FrameKind(message[1]) == protocol.Audio {
			s.audioFrameCount++
		}
	}
}

func (*countingSocket) GetTransportState() scheduler.TransportState {
	return scheduler.TransportState{WindowBytes: math.MaxInt32}
}

func (*countingSocket) ControlTransport(scheduler.TransportControl) {}
func (*countingSocket) Reset()                                      {}

// countWrites serves one fast viewer for 10 s, and counts the last 5 s. videoInterval applies to those.
func countWrites(tracks []protocol.Track, videoInterval time.Duration, prepare func(*VirtualEngine)) (socket countingSocket) {
	const audioInterval, ackInterval, warmup = 20 * time.Millisecond, 110 * time.Millisecond, 5 * time.Second
	var now time.Duration
	engine := NewVirtual("relay-0", func() time.Duration { return now })
	prepare(engine)
	stream := engine.NewStream(testMatch, StreamHooks{OnKeyframeRequest: func(protocol.FrameID, bool) {}})
	stream.SetConfig(protocol.StreamConfig{Epoch: 1, BitrateKbps: 200, Audio: protocol.AudioConfig{Codec: "opus"}})
	receive := engine.Accept(&socket, &ListenerConfig{
		Kind: Viewers, Authorize: checkTestToken,
		Admit: func(*protocol.Subscribe, *protocol.Accept) (*Stream, error) { return stream, nil },
	}, now, nil, encodeClientMessage(&protocol.Subscribe{Match: testMatch, Tracks: tracks}))
	id := protocol.FrameID{Epoch: 1}
	appendFrame := func(kind protocol.FrameKind, size int) {
		id.Sequence++
		header := protocol.FrameHeader{FrameID: id, Kind: kind, Timestamp: now, CaptureTime: now}
		stream.Append(&protocol.Frame{FrameHeader: header, Payload: make([]byte, size)})
	}
	var writeTime time.Duration
	for ; now < 2*warmup; now += time.Millisecond {
		if now == warmup {
			socket.writeCount, socket.audioFrameCount = 0, 0
		}
		if now < warmup && now%(33*time.Millisecond) == 0 || now >= warmup && now%videoInterval == 0 {
			appendFrame(protocol.Keyframe, 800)
		}
		if now%audioInterval == 0 {
			appendFrame(protocol.Audio, 120)
		}
		if now%ackInterval == 0 {
			receive(encodeClientMessage(&protocol.Ack{ByteCount: socket.chunkBytes, ReceiveTime: writeTime, Delay: now - writeTime}))
		}
		previousBytes := socket.chunkBytes
		if engine.RunSessions(); socket.chunkBytes > previousBytes {
			writeTime = now
		}
	}
	return socket
}

func TestAudioSharesTheWritesOfVideoAndHeartbeats(t *testing.T) {
	for _, videoInterval := range []time.Duration{33 * time.Millisecond, time.Hour} {
		videoOnly := countWrites(nil, videoInterval, func(*VirtualEngine) {})
		both := countWrites([]protocol.Track{protocol.TrackAudio}, videoInterval, func(*VirtualEngine) {})
		// Without video, audio may leave 5 ms before the heartbeat would.
		maxWriteCount := videoOnly.writeCount
		if videoInterval == time.Hour {
			maxWriteCount += videoOnly.writeCount / 10
		}
		if both.writeCount > maxWriteCount || both.audioFrameCount < 245 || videoOnly.audioFrameCount > 0 {
			t.Errorf("with video every %v, a viewer with audio had %+v, and one without had %+v", videoInterval, both, videoOnly)
		}
	}
}
