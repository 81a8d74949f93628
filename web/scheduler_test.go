package web

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

const (
	relayStep      = 10 * time.Millisecond
	stepsPerFrame  = 3
	stepsPerStatus = 20
	gopLength      = 60
)

type queuedMessage struct {
	arrivalTime time.Duration
	message     protocol.Message
}

// scheduledRelay serves one connection with the real ring and scheduler, through a link.
type scheduledRelay struct {
	*pair
	connection   *transporttest.Connection
	ring         *ring.Ring
	subscriber   scheduler.Subscriber
	link         link.Link
	queue        []queuedMessage
	encoded      protocol.Cursor
	handledCount int // of connection.Received
}

// The scheduler abandons frames and may repeat the first chunks of a delivered keyframe.
func TestGoAndJavaScriptAcceptSchedulerOutput(t *testing.T) {
	const seedCount, stepCount = 12, 500
	b := startBridge(t)
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := startScheduledRelay(newPair(t, b, seed), rand.New(rand.NewPCG(seed, 2)))
			for step := range stepCount {
				r.runStep(step)
			}
			if r.connection.Closed || r.cursor.Sequence == 0 {
				t.Errorf("connection closed: %v, last frame: %d; expected an open connection with frames", r.connection.Closed, r.cursor.Sequence)
			}
		})
	}
}

func startScheduledRelay(p *pair, random *rand.Rand) *scheduledRelay {
	p.runCommand("watch", []string{"a"})
	r := &scheduledRelay{pair: p, connection: p.FindOpen("a").Accept(protocol.StateHealthy), ring: ring.New(ring.NewBudget(1 << 30))}
	for range 3 {
		r.link.Steps = append(r.link.Steps,
			link.Step{Duration: drawDuration(random, 900), RateKbps: 500 + 9000*random.Float64()}, link.Step{Duration: drawDuration(random, 900)})
	}
	r.ring.SetConfig(protocol.StreamConfig{Epoch: 1, BitrateKbps: 2500})
	r.subscriber.Init(p.Now, scheduler.Options{})
	return r
}

func (r *scheduledRelay) runStep(step int) {
	if r.Advance(relayStep); step%stepsPerFrame == 0 {
		r.appendFrame()
	}
	for ; len(r.queue) > 0 && r.queue[0].arrivalTime <= r.Now; r.queue = r.queue[1:] {
		r.connection.Send(r.queue[0].message)
	}
	for ; r.handledCount < len(r.connection.Received); r.handledCount++ {
		if ack, ok := r.connection.Received[r.handledCount].(*protocol.Ack); ok {
			testenv.RequireNoError(r.T, r.subscriber.HandleAck(r.Now, *ack))
		}
	}
	snapshot := r.ring.Snapshot()
	for send, ok := r.subscriber.Next(r.Now, snapshot); ok; send, ok = r.subscriber.Next(r.Now, snapshot) {
		if send.Config != nil {
			r.enqueueMessage(send.Config, 0)
		}
		payload := send.Data[ws.HeaderSize(testenv.Must(ws.ReadHeader(bytes.NewReader(send.Data)))(r.T)):]
		r.enqueueMessage(testenv.Must(protocol.Parse(payload))(r.T), len(send.Data))
	}
	if step%stepsPerStatus == 0 {
		r.enqueueMessage(new(r.subscriber.PollStatus(r.Now, snapshot).Delivery), 0)
	}
}

func (r *scheduledRelay) enqueueMessage(message protocol.Message, size int) {
	r.queue = append(r.queue, queuedMessage{r.link.SendDown(r.Now, size), message})
}

func (r *scheduledRelay) appendFrame() {
	const deltaSize, keyframeSize = 8000, 70_000
	header, size := protocol.FrameHeader{Timestamp: r.Now, CaptureTime: r.Now}, keyframeSize
	header.FrameID = protocol.FrameID{Epoch: 1, Sequence: r.encoded.Sequence + 1}
	if index := r.encoded.Sequence % gopLength; index > 0 {
		header.Kind, header.Reference, size = protocol.T0+protocol.FrameKind(index%2), r.encoded.BaseSequence, deltaSize
	}
	r.encoded.Advance(&header)
	r.ring.Append(r.Now, &protocol.Frame{FrameHeader: header, Payload: make([]byte, size)})
}
