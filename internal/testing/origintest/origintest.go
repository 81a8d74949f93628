// Package origintest has what tests on virtual time need around an ingest.Match.
package origintest

import (
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/protocol"
)

// Archive is the saving half of an ingest.Peer. SaveFrame makes a frame durable at once, and the real
// sequencer orders the Saved messages.
type Archive struct {
	sequencer *replicator.Sequencer // nil while nothing is saved
	epoch     uint32
	send      func(protocol.Message)
}

// Open does the work of StartSaving. Saved messages go to send.
func (a *Archive) Open(savedThrough uint32, send func(protocol.Message)) {
	a.sequencer, a.send = replicator.NewSequencer(savedThrough), send
}

// StopSaving implements ingest.Peer.
func (a *Archive) StopSaving() { a.sequencer = nil }

// CheckArchive implements ingest.Peer.
func (*Archive) CheckArchive() error { return nil }

// CheckVotes implements ingest.Peer.
func (*Archive) CheckVotes() error { return nil }

// IsSavingSlow implements ingest.Peer.
func (*Archive) IsSavingSlow() bool { return false }

// HasLostPacket implements ingest.Peer.
func (*Archive) HasLostPacket() bool { return false }

// GetMovePreference implements ingest.Peer.
func (*Archive) GetMovePreference(time.Duration) (none protocol.MovePreference) { return none }

// FindMissing implements ingest.Peer.
func (a *Archive) FindMissing() (missing record.Range, hasCapacity bool) {
	return a.sequencer.FindMissing(), true
}

// SaveFrame implements ingest.Peer.
func (a *Archive) SaveFrame(frame *protocol.Frame) {
	a.AddFrame(&frame.FrameHeader)
	a.MarkDurable(frame.FrameID)
}

// AddFrame takes a frame that is not durable yet.
func (a *Archive) AddFrame(header *protocol.FrameHeader) {
	a.epoch = header.Epoch
	a.sequencer.Add(header)
}

// MarkDurable completes AddFrame.
func (a *Archive) MarkDurable(ids ...protocol.FrameID) {
	for _, id := range ids {
		a.sequencer.MarkDurable(id.Sequence)
	}
	a.AbandonFrames(0)
}

// AbandonFrames implements ingest.Peer.
func (a *Archive) AbandonFrames(through uint32) {
	a.sequencer.Abandon(through)
	for _, saved := range a.sequencer.TakeSaved() {
		a.send(&protocol.Saved{Epoch: a.epoch, First: saved.First, Last: saved.Last})
	}
}
