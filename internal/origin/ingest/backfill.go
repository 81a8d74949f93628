package ingest

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// receiptInterval is the least time between two receipts for live frames.
const receiptInterval = 50 * time.Millisecond

func (m *Match) receiveBackfill(encoder *Encoder, chunk *protocol.Chunk) error {
	if !encoder.active || !encoder.usesBackfill {
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d was backfilled before Activate, or without backfill in Publish", chunk.Sequence)
	}
	frame, complete, err := encoder.assembleFrame(&encoder.backfill, chunk)
	if complete {
		m.saveFrame(encoder, &frame)
		encoder.finishIfComplete()
	}
	return err
}

// sendReceipt sends a Receipt if it has changed and minInterval has passed since the last.
func (m *Match) sendReceipt(now time.Duration, encoder *Encoder, minInterval time.Duration) {
	if !encoder.usesBackfill || now < encoder.receiptAt+minInterval {
		return
	}
	if receipt := m.newReceipt(now, encoder); receipt != encoder.sentReceipt {
		encoder.sentReceipt, encoder.receiptAt = receipt, now
		encoder.peer.Send(&receipt)
	}
}

func (m *Match) newReceipt(now time.Duration, encoder *Encoder) protocol.Receipt {
	receipt := protocol.Receipt{ByteCount: encoder.byteCount, ActivationCount: encoder.activationCount}
	delivered := m.roots.findOldestPosition(now)
	if len(m.roots) == 0 && now >= encoder.connectedAt+protocol.MaxFrameAge {
		delivered = m.newest // nobody watches the match
	}
	// The stream takes no frame that precedes its newest.
	for _, position := range []protocol.FrameID{delivered, m.appended} {
		if position.Epoch == encoder.assignment.Epoch {
			receipt.DeliveredThrough = max(receipt.DeliveredThrough, position.Sequence)
		}
	}
	if encoder.active {
		if missing, hasCapacity := encoder.peer.FindMissing(); hasCapacity {
			receipt.MissingFirst, receipt.MissingLast = missing.First, missing.Last
		}
	}
	return receipt
}

// PostponeEnd takes back the End of the latest call of FinishMatch, because saving has begun since.
func (m *Match) PostponeEnd(end protocol.End) {
	m.encoder.pendingEnd = &end
	m.encoder.finishIfComplete()
}

// finishIfComplete passes the encoder's End on once no backfill precedes it.
func (e *Encoder) finishIfComplete() {
	if e.pendingEnd == nil {
		return
	}
	if missing, _ := e.peer.FindMissing(); !e.usesBackfill || missing.First == 0 || missing.First > e.pendingEnd.Last.Sequence {
		e.peer.FinishMatch(*e.pendingEnd)
		e.pendingEnd = nil
	}
}
