package audience

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/protocol"
)

const (
	// segmentSize is the TCP payload of one packet at MTU 1500.
	segmentSize = 1448
	// The receive buffer holds receiveBufferTime at the link's mean rate, within
	// these limits. It is small because the kernel reopens a closed window late, so
	// its share of the queue is less exact than the simulated share.
	receiveBufferTime     = 25 * time.Millisecond
	minReceiveBufferBytes = 24 << 10
	maxReceiveBufferBytes = 512 << 10
	// A fast link uses segments above segmentSize, as segmentation offload would. Hosts
	// without it otherwise reach their packet rate limit first.
	maxSegmentTime = 8 * time.Millisecond
	// With 5 segments per buffer, connections stalled for 200 ms at a time on Linux 6.18.
	minSegmentsPerBuffer = 13
	// A link with uncongestedRateRatio times the stream's bitrate has no lasting backlog, so
	// the size of its queue does not matter. Its buffer is sized for large segments.
	uncongestedRateRatio             = 16
	minUncongestedReceiveBufferBytes = 120 << 10
	// minSimulatedQueue keeps the link busy from one poll to the next.
	minSimulatedQueue = 10 * time.Millisecond
)

// queueLimits divides a link's bottleneck queue between the socket's real receive
// buffer and the simulated queue behind it.
type queueLimits struct {
	receiveBufferBytes, simulatedBytes int
	// minReadBytes is the space for which a full queue waits.
	minReadBytes int
	// segmentBytes is the largest TCP segment if the receive buffer is small.
	segmentBytes int
}

func getQueueLimits(profile *link.Profile, bitrateKbps int) queueLimits {
	mean := link.NewConstant(profile.MeanRateKbps(), 0, 0)
	buffered := min(max(mean.CountBytes(0, receiveBufferTime), minReceiveBufferBytes), maxReceiveBufferBytes)
	simulated := max(profile.QueueBytes()-buffered, mean.CountBytes(0, minSimulatedQueue), 2*segmentSize)
	if profile.MinRateKbps() >= float64(uncongestedRateRatio*bitrateKbps) {
		buffered = max(buffered, minUncongestedReceiveBufferBytes)
	}
	return queueLimits{
		receiveBufferBytes: buffered, simulatedBytes: simulated, minReadBytes: max(simulated/8, segmentSize),
		segmentBytes: max(min(mean.CountBytes(0, maxSegmentTime), buffered/minSegmentsPerBuffer), segmentSize),
	}
}

// offsetTime says that the socket's bytes before offset existed at a run time.
type offsetTime struct {
	offset int64
	at     time.Duration
}

// handleReadable is called for each poll that finds new bytes in the receive buffer.
func (c *connection) handleReadable(now time.Duration, hungUp bool) {
	c.readable, c.hungUp = true, c.hungUp || hungUp
	if now > c.viewer.stallAt {
		c.viewer.loop.poller.removeSocket(c.socket.descriptor)
		return
	}
	if c.readSocket(now); c.readable && c.socket.flow == nil {
		c.buffered = append(c.buffered, offsetTime{c.socket.wireOffset + int64(countUnreadBytes(c.socket.descriptor)), now})
	}
}

// readSocket moves bytes from the receive buffer to the link while its queue has space.
func (c *connection) readSocket(now time.Duration) {
	v := c.viewer
	for c.readable {
		capacity := v.limits.simulatedBytes - v.link.GetBacklog(now)
		if missing := v.limits.minReadBytes - capacity; missing > 0 {
			v.readAt = min(v.readAt, max(v.link.GetFinishTime(now, missing), now+pollInterval))
			return
		}
		limit, start := min(capacity, readBufferSize), c.socket.wireOffset
		plaintext, records, readError := c.socket.readRecords(limit)
		readCount := int(c.socket.wireOffset - start)
		c.readable = readCount == limit || c.hungUp && readCount > 0
		if err := cmp.Or(c.queueRecords(c.getReceiveTime(now), start, plaintext, records), readError); err != nil {
			c.failConnection(now, "read", err)
		}
	}
}

// getReceiveTime returns when the bytes just read reached the socket. Using that
// time, and not now, keeps the wait for a busy loop out of the frame age.
func (c *connection) getReceiveTime(now time.Duration) time.Duration {
	if c.socket.receivedAt.IsZero() {
		return now
	}
	current := time.Now() // the timestamp is on the wall clock
	receivedAt := clock.FromTime(current) - c.viewer.loop.Start - current.Sub(c.socket.receivedAt)
	if c.socket.flow != nil {
		receivedAt = max(receivedAt, c.socket.flow.GetRepairTime())
	}
	return min(now, receivedAt)
}

// queueRecords puts the bytes that were read from wireOffset on onto the link. A
// message arrives with the end of its last TLS record, as it does in a browser.
func (c *connection) queueRecords(now time.Duration, wireOffset int64, plaintext []byte, records []recordEnd) error {
	v := c.viewer
	defer func() { v.link.SendDown(now, int(c.socket.wireOffset-wireOffset)) }()
	c.decoder.AddInput(plaintext)
	for {
		opCode, payload, err := c.decoder.DecodeFrame()
		switch {
		case errors.Is(err, wsframe.ErrIncomplete):
			c.decoder.RetainInput()
			return nil
		case err != nil:
			return err
		case opCode == ws.OpClose:
			return io.EOF
		case opCode == ws.OpContinuation:
			return errors.New("the load generator does not time fragmented WebSocket messages")
		case opCode == ws.OpPing:
			c.sendFrame(ws.OpPong, payload)
		}
		c.messageEnd += int64(ws.HeaderSize(ws.Header{Length: int64(len(payload))}) + len(payload))
		wireEnd := c.messageEnd
		if c.socket.tls != nil {
			for len(records) > 1 && records[0].plaintextOffset < c.messageEnd {
				records = records[1:]
			}
			wireEnd = records[0].wireOffset
		}
		arrivesAt := v.link.SendDown(now, int(max(wireEnd-wireOffset, 0)))
		if wireOffset = wireEnd; opCode == ws.OpBinary {
			c.deliverMessage(payload, c.getDepartureTime(wireEnd, now), arrivesAt)
		}
	}
}

// getDepartureTime returns when the bytes before wireOffset left the relay's kernel. On a simulated
// link that is when they were first seen in the receive buffer. wireOffset must not decrease.
func (c *connection) getDepartureTime(wireOffset int64, now time.Duration) time.Duration {
	if c.socket.flow != nil {
		return c.socket.flow.GetDepartureTime(c.socket.handshakeSize + wireOffset)
	}
	for ; len(c.buffered) > 0; c.buffered = c.buffered[1:] {
		if c.buffered[0].offset >= wireOffset {
			return min(now, c.buffered[0].at)
		}
	}
	return now
}

// deliverMessage gives message to the session and a frame that it completes to the recorder.
func (c *connection) deliverMessage(message []byte, leftServerAt, arrivesAt time.Duration) {
	v := c.viewer
	receipt, completesFrame := c.inspectMessage(message)
	v.runArrival(arrivesAt, func(now time.Duration) {
		if c.abandoned {
			return // a browser drops what arrives after close
		}
		v.presented = false
		if !completesFrame {
			c.recordControl(now, message)
		}
		c.history.lastReceivedAt = now
		if v.session.HandleMessage(now, c.id, message); completesFrame {
			receipt.LeftServerAt = leftServerAt
			receipt.ArrivedAt, receipt.Presented, receipt.IsFromOtherSite = now, v.presented, v.usesOtherSite
			c.history.lastFrameAge = now - receipt.CapturedAt - v.plan.Match.Group.Delay
			v.recorder.RecordFrame(&receipt)
		}
	})
}

func (c *connection) inspectMessage(message []byte) (receipt checker.Receipt, completesFrame bool) {
	switch {
	case c.viewer.loop.PeerURL != "":
		return c.inspector.inspectPayload(message), true
	case protocol.GetType(message) == protocol.TypeChunk:
		return c.inspector.inspectChunk(message)
	}
	return receipt, false
}
