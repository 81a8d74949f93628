package publication

import (
	"slices"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// activeSilenceTimeout is the silence of the active origin at which the standbys are probed.
	activeSilenceTimeout = 300 * time.Millisecond
	// standbySilenceTimeout is the silence after which a standby is not worth moving to.
	standbySilenceTimeout = protocol.StandbyHeartbeatInterval + activeSilenceTimeout
	// preferenceTimeout is how long the first frames wait for a preferred origin that is still connecting.
	preferenceTimeout = 300 * time.Millisecond
	// maxSourceLag is how long the roots may lack a frame that the active origin holds.
	maxSourceLag = 200 * time.Millisecond
	// maxInitialSourceLag replaces it unless they got the previous frame from that origin just
	// before. Their report may then be out of date, or the fault their own.
	maxInitialSourceLag = 700 * time.Millisecond
	// recoveryPeriod is how long a standby that was starved must be healthy to replace a
	// starved origin. After an archive outage both recover, but not at the same instant.
	recoveryPeriod = 3 * time.Second
	// minStandbyAge bounds the handshakes on a link that loses or reorders packets of every connection.
	minStandbyAge = 3 * time.Second
)

// chooseOrigin returns the origin to move to, or nil to stay.
func (s *Session) chooseOrigin(now time.Duration) *originLink {
	for _, link := range s.origins {
		if link.connected && !link.accepted && link.lastError == nil && now < link.dialAt+preferenceTimeout {
			return nil
		}
		// An origin that was left must speak again before it can be chosen.
		isReporting := link.lastReceivedAt >= link.leftAt && now < link.lastReceivedAt+standbySilenceTimeout
		if link != s.active && link.accepted && isReporting && s.isBetterThanActive(now, link) {
			return link
		}
	}
	if s.active == nil {
		return nil
	}
	return s.testPath(now)
}

func (s *Session) isBetterThanActive(now time.Duration, standby *originLink) bool {
	active := s.active
	switch {
	case active == nil || active.state == protocol.StateDraining && standby.state != protocol.StateDraining:
		return true
	case standby.answeredAt >= s.getProbeTime():
		// The probe passed through the encoder's own link, so that link is not the cause of the silence.
		return true
	case standby.state == protocol.StateDraining:
		return false
	case s.exceedsSourceLag(now, standby):
		return true
	}
	savesFaster := active.status.IsSavingSlow && !standby.status.IsSavingSlow && !standby.wasSlow
	isOptional := savesFaster || active.status.RequestsMove && standby.hasCapacity()
	return s.canTakeOver(now, standby) && (active.state == protocol.StateStarved || isOptional && now >= standby.penalizedUntil)
}

// canTakeOver reports whether standby can save and deliver. Saving matters less than live delivery,
// so the frames stay with the only origin that relays reach.
func (s *Session) canTakeOver(now time.Duration, standby *originLink) bool {
	return standby.accepted && standby.state == protocol.StateHealthy && now >= standby.recoveredAt &&
		(standby.status.HasRoots || !s.active.status.HasRoots)
}

// hasCapacity reports whether the standby should take a match that still works on the active origin.
func (l *originLink) hasCapacity() bool {
	return l.accepted && !l.status.IsBusy && !l.status.IsSavingSlow
}

// lookUpOriginWithCapacity asks for another origin if the active one requests a move, and no standby has capacity.
func (s *Session) lookUpOriginWithCapacity(now time.Duration) {
	isAlternative := func(link *originLink) bool { return link != s.active && link.hasCapacity() }
	if s.active.status.RequestsMove && !slices.ContainsFunc(s.origins, isAlternative) {
		s.requestOrigins(now)
	}
}

// isUnreachable reports whether link is a standby that has failed twice in a row or is silent. A refusal is an answer.
func (s *Session) isUnreachable(now time.Duration, link *originLink) bool {
	isSilent := link.connected && now >= s.localStall.ExtendDeadline(link.lastReceivedAt+standbySilenceTimeout)
	if link.lastError == nil {
		return link != s.active && link.accepted && isSilent
	}
	return protocol.AsError(link.lastError).Code == protocol.CodeUnavailable && (isSilent || link.failureCount > 1)
}

// ListUnreachableOrigins returns the node IDs for the protocol.UnreachableParameter of a request for origins.
func (s *Session) ListUnreachableOrigins(now time.Duration) (nodes []string) {
	for _, link := range s.origins {
		if s.isUnreachable(now, link) {
			nodes = append(nodes, link.endpoint.Node)
		}
	}
	return nodes
}

// updateSlowOrigins lets each origin be tried once until saving catches up. An idle standby cannot know
// that it would be slow too, and every move resends the unsaved frames.
func (s *Session) updateSlowOrigins(now time.Duration) {
	unsaved := s.buffer.listFramesAfter(s.savedThrough)
	if s.active.status.IsSavingSlow {
		s.active.wasSlow = true
	} else if len(unsaved) == 0 || now-unsaved[0].CaptureTime < protocol.MaxFrameAge {
		for _, link := range s.origins {
			link.wasSlow = false
		}
	}
}

// replaceLossyStandbys dials a standby again once it has lost a packet, unless it may be needed before the new
// connection is open. An idle TCP connection has no traffic with which to regain its rate, and a new one starts
// faster. See journal/decisions/publisher-standby.md.
func (s *Session) replaceLossyStandbys(now time.Duration) {
	if now >= s.active.lastReceivedAt+activeSilenceTimeout {
		return
	}
	for _, link := range s.origins {
		if link != s.active && link.status.HasLostPacket && now >= link.dialAt+minStandbyAge {
			successorStatus := link.successorStatus // the origin has not changed, so it still counts as tried
			link.closeConnection()
			link.openConnection(now)
			link.successorStatus = successorStatus
		}
	}
}

// getProbeTime returns when the active origin counts as silent, at the resolution of a Ping.
func (s *Session) getProbeTime() time.Duration {
	silentSince := max(s.active.lastReceivedAt, s.sender.activatedAt+s.active.clock.MinRTT())
	return (s.localStall.ExtendDeadline(silentSince) + activeSilenceTimeout).Truncate(time.Microsecond)
}

// exceedsSourceLag reports whether the roots that standby is in contact with have stopped behind the active
// origin. The lag counts from the origin's receipt, so a queue on the uplink adds nothing to it.
func (s *Session) exceedsSourceLag(now time.Duration, standby *originLink) bool {
	position, frames := standby.status.RootsNewest, s.sender.timelyFrames
	// If both origins have contact with the roots and neither gets them past one frame, further moves only add load.
	hasFailedToo := standby.successorStatus.RootsIdle && standby.successorStatus.RootsNewest == position
	if !standby.status.RootsIdle || hasFailedToo && s.active.status.HasRoots {
		return false
	}
	index := slices.IndexFunc(frames, func(frame sentFrame) bool {
		return position.Compare(protocol.FrameID{Epoch: s.newest.Epoch, Sequence: frame.sequence}) < 0
	})
	if index > 0 && position.Sequence > s.sender.inheritedThrough {
		return now >= frames[index].receivedAt+maxSourceLag
	}
	return index >= 0 && now >= max(frames[index].receivedAt, standby.statusAt)+maxInitialSourceLag
}

func (s *Session) activate(now time.Duration, link *originLink) {
	if s.active != nil {
		s.active.send(&protocol.Pause{})
		s.active.leftAt, s.active.successorStatus = now, link.status
	}
	s.active, s.sender = link, newSender(now, link, &s.buffer, s.getReceivedSequence())
	s.hasSentEnd, s.takenThrough = false, s.savedThrough
	link.activationCount, link.receipt.MissingFirst = link.activationCount+1, 0
	link.send(&protocol.Activate{
		SavedThrough: s.savedThrough, SentThrough: s.newest.Sequence, TargetKbps: s.targetKbps, HasKeyframeBudget: true,
	})
	s.handler.HandleActivate(link.endpoint)
}
