package ingest

import (
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/stream/feedback"
	"tuvalo.example/spectator/protocol"
)

// Encoder is one accepted encoder connection.
type Encoder struct {
	peer         Peer
	assignment   cluster.Assignment
	config       protocol.StreamConfig
	usesBackfill bool
	connectedAt  time.Duration
	checks       *epochChecks

	active         bool
	activatedAt    time.Duration
	ending         bool
	pendingEnd     *protocol.End // waits for backfill
	savedThrough   uint32
	live, backfill frameReader
	bitrate        *feedback.BitrateController

	activationCount           uint32
	byteCount                 uint64
	lastReceivedAt, receiptAt time.Duration
	sentState                 protocol.SourceState
	sentStatus                protocol.OriginStatus
	sentReceipt               protocol.Receipt
}

// frameReader follows the live frames, or the backfill, since Activate. Both may start in mid-GOP.
type frameReader struct {
	assembler protocol.Assembler
	sequence  uint32 // of the latest frame, or 0
}

func (e *Encoder) activate(now time.Duration, message *protocol.Activate) {
	e.deactivate()
	e.activationCount++
	e.active, e.activatedAt, e.savedThrough = true, now, message.SavedThrough
	if configured := e.config.BitrateKbps; configured > 0 {
		current := message.TargetKbps
		if current <= 0 || current > configured {
			current = configured
		}
		e.bitrate = feedback.NewBitrateController(configured, e.config.MinBitrateKbps, current)
	}
	e.peer.StartSaving(message.SavedThrough, message.SentThrough)
}

func (e *Encoder) deactivate() {
	if e.active {
		e.peer.StopSaving()
	}
	e.active, e.ending, e.pendingEnd, e.bitrate = false, false, nil, nil
	e.live, e.backfill = frameReader{}, frameReader{}
}

func (e *Encoder) end(message *protocol.End) error {
	last, liveSequence := message.Last, e.live.sequence
	isLast := last.Sequence == liveSequence || last.Sequence > liveSequence && (liveSequence == 0 || e.usesBackfill)
	if !e.active || e.ending || last.Epoch != e.assignment.Epoch || !isLast {
		return protocol.Errorf(protocol.CodeBadRequest,
			"End names epoch %d, sequence %d; it must name the last frame, once, on the active connection", last.Epoch, last.Sequence)
	}
	if err := checkSequence("End", last.Sequence); err != nil {
		return err
	} else if err := e.checks.history.AddEnd(last.Sequence); err != nil {
		return err
	}
	e.ending, e.pendingEnd = true, message
	e.finishIfComplete()
	return nil
}

// assembleFrame adds chunk to reader, and returns its frame if that is complete and valid.
func (e *Encoder) assembleFrame(reader *frameReader, chunk *protocol.Chunk) (frame protocol.Frame, complete bool, err error) {
	e.byteCount += uint64(chunk.GetMessageSize())
	if frame, complete, err = reader.assembler.Add(chunk); !complete {
		return frame, false, err
	}
	if err := e.validateFrame(&frame, reader == &e.live); err != nil {
		return frame, false, err
	}
	reader.sequence = frame.Sequence
	return frame, true, nil
}
