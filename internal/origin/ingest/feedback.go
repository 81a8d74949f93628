package ingest

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/stream/feedback"
	"tuvalo.example/spectator/protocol"
)

const (
	// TickInterval is how often the owner calls Tick.
	TickInterval = 50 * time.Millisecond
	// RelayCheckInterval is the least time between two results of PollSilentRelays.
	RelayCheckInterval = 5 * time.Second
	// encoderTimeout is the silence after which an encoder no longer counts as
	// publishing, so that a restarted one can take over.
	encoderTimeout  = 700 * time.Millisecond
	bitrateInterval = 250 * time.Millisecond
	// maxReferenceAge leaves a base frame the time to reach a distant viewer.
	maxReferenceAge = protocol.MaxFrameAge - 500*time.Millisecond
)

// GetEncoderStatus returns what a coordinator needs to decide on a new epoch.
func (m *Match) GetEncoderStatus(now time.Duration) protocol.EncoderStatus {
	return protocol.EncoderStatus{
		Epoch:          m.epoch,
		Publishing:     m.isPublishing(now),
		LastTimestamp:  protocol.ToMicroseconds(m.lastTimestamp),
		ConnectedEpoch: m.connectedEpoch,
	}
}

// isPublishing reports whether the encoder excludes a replacement. One that has sent End has no frames to send.
func (m *Match) isPublishing(now time.Duration) bool {
	return m.encoder != nil && now < m.encoder.lastReceivedAt+encoderTimeout && (m.encoder.ending || !m.IsSilent(now))
}

// HasEncoder reports whether an encoder is connected, as active or as standby.
func (m *Match) HasEncoder() bool { return m.encoder != nil }

// IsActive reports whether the encoder sends its frames to this origin.
func (m *Match) IsActive() bool { return m.encoder != nil && m.encoder.active }

// HasStarted reports whether an encoder has sent or announced a frame, or a relay has reported one.
func (m *Match) HasStarted() bool {
	return m.newest.Epoch > 0 || len(m.roots) > 0 && !m.roots.isFrameMissing(protocol.FrameID{Epoch: 1, Sequence: 1})
}

// IsSilent reports whether no encoder has sent video to this origin or the other for protocol.StallTimeout.
func (m *Match) IsSilent(now time.Duration) bool { return now >= m.stallsAt }

// HasSaveError reports whether the active encoder was last told that its frames cannot be saved.
func (m *Match) HasSaveError() bool { return m.IsActive() && m.encoder.sentStatus.SaveError != "" }

// Drain asks the encoder to move to its other origin.
func (m *Match) Drain() { m.draining = true }

// RequestKeyframe merges a relay's request.
func (m *Match) RequestKeyframe(now time.Duration, after protocol.FrameID, urgent bool) {
	if m.IsActive() {
		m.keyframes.Request(now, after, urgent)
		m.Tick(now)
	}
}

// checkReferenceAge requests a keyframe when fresh frames depend on one that distant
// viewers cannot get, as after a stall of the encoder or of its link.
func (m *Match) checkReferenceAge(now time.Duration, header *protocol.FrameHeader) {
	switch age := now - header.CaptureTime; {
	case !header.Kind.IsVideo():
	case age >= maxReferenceAge:
		// A frame from before the activation may have reached the roots through the other origin.
		isResent := header.CaptureTime < m.encoder.activatedAt
		if header.Kind.IsBase() && m.roots.isFrameMissing(header.FrameID) && (!isResent || m.roots.hasCurrentReport(now)) {
			m.expiredReference = header.FrameID
		}
	case header.Kind == protocol.Keyframe:
		m.expiredReference = protocol.FrameID{}
	case m.expiredReference != (protocol.FrameID{}) && age < encoderTimeout:
		m.RequestKeyframe(now, header.FrameID, true)
	}
}

// HandleReport records the report of the relay on connection subscriberID.
func (m *Match) HandleReport(now time.Duration, subscriberID uint64, report *protocol.Report) {
	m.roots.addReport(now, subscriberID, report)
	m.audiences.Update(now, report.Audience)
	m.Tick(now)
}

// PollSilentRelays returns the silent relays whose viewers may be preventing a decrease of the bitrate.
// A relay that has closed the match never reports again, so the owner must find out which of them have.
func (m *Match) PollSilentRelays(now time.Duration) []string {
	if now < m.relayCheckAt || !m.IsActive() || m.encoder.bitrate == nil {
		return nil
	}
	m.relayCheckAt = now + RelayCheckInterval
	if !feedback.HasStrugglingMajority(m.audiences.GetEntries(now)) {
		return nil
	}
	return m.audienceSize.ListSilentRelays(now)
}

// HandleDepartedRelays records a count of 0 for those of relays that are still silent.
func (m *Match) HandleDepartedRelays(now time.Duration, relays []string) {
	for _, relay := range m.audienceSize.ListSilentRelays(now) {
		if slices.Contains(relays, relay) {
			m.audiences.Update(now, []protocol.Audience{{Relay: relay}})
		}
	}
}

// Tick sends the encoder whatever is due.
func (m *Match) Tick(now time.Duration) {
	if now >= m.advancedAt+encoderTimeout {
		m.setStreamState(protocol.StateConnecting)
	}
	status := m.roots.summarizeReports(now)
	if m.encoder != nil {
		m.sendStatus(now, m.encoder, status)
	}
	if m.IsActive() {
		if after, send := m.keyframes.Poll(now); send {
			m.encoder.peer.Send(&protocol.KeyframeRequest{After: after})
		}
	}
	m.updateBitrate(now)
}

func (m *Match) sendStatus(now time.Duration, encoder *Encoder, status protocol.OriginStatus) {
	status.HasLostPacket, status.MovePreference = encoder.peer.HasLostPacket(), encoder.peer.GetMovePreference(now)
	archiveError := encoder.peer.CheckArchive()
	if archiveError != nil {
		status.SaveError = archiveError.Error()
	} else if err := encoder.peer.CheckVotes(); err != nil {
		status.SaveError = err.Error() // the state stays healthy, because a standby would get the same votes
	} else {
		status.IsSavingSlow = encoder.peer.IsSavingSlow()
	}
	if status != encoder.sentStatus {
		encoder.sentStatus = status
		m.sendReceipt(now, encoder, 0) // the status may cause a move
		encoder.peer.Send(new(status))
	}
	interval := protocol.StandbyHeartbeatInterval
	if encoder.active {
		interval = protocol.HeartbeatInterval
	}
	m.sendReceipt(now, encoder, interval-TickInterval/2)
	if state := m.getOriginState(archiveError); state != encoder.sentState || now+TickInterval/2 >= encoder.peer.LastSendTime()+interval {
		encoder.sentState = state
		encoder.peer.Send(&protocol.Heartbeat{State: state, Newest: m.newest})
	}
}

func (m *Match) updateBitrate(now time.Duration) {
	if now < m.bitrateAt {
		return
	}
	m.bitrateAt = now + bitrateInterval
	entries := m.audiences.GetEntries(now)
	audienceSize := m.audienceSize.Update(now, entries)
	if !m.IsActive() || m.encoder.bitrate == nil {
		return
	}
	if targetKbps, changed := m.encoder.bitrate.Update(now, entries, audienceSize); changed {
		m.encoder.peer.Send(&protocol.Bitrate{TargetKbps: targetKbps})
	}
}

// getOriginState returns the state that the encoder is told.
func (m *Match) getOriginState(archiveError error) protocol.SourceState {
	switch {
	case m.draining:
		return protocol.StateDraining
	case archiveError != nil:
		return protocol.StateStarved
	}
	return protocol.StateHealthy
}
