package origin

import (
	"context"
	"errors"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/protocol"
)

const (
	// archiveRefreshInterval separates two checks whether the replica set may have changed.
	archiveRefreshInterval = 2 * time.Second
	// faultLookupInterval separates two lookups of a match while one of its archive nodes is slow or
	// unavailable. If that node was replaced, it may never say so.
	faultLookupInterval = 10 * time.Second
)

var (
	errNoArchive = errors.New("the match has no archive nodes")
	errFenced    = protocol.Errorf(protocol.CodeEncoderReplaced, "the match was ended on request, or another encoder holds a higher epoch of it")
)

// encoderPeer implements ingest.Peer on a WebSocket and the replicator.
type encoderPeer struct {
	origin       *origin
	socket       *wsconn.Conn
	match        *match
	key          cluster.MatchKey   // of assignment
	assignment   cluster.Assignment // its archive nodes are guarded by the match's mutex
	config       protocol.StreamConfig
	output       encoderOutput
	usesBackfill bool
	requestPhase time.Duration // see handover.getPreference
	// liveConfig is config as subscribers get it. It is nil unless the match has a spectator delay.
	liveConfig *protocol.StreamConfig

	// Guarded by the match's mutex. writer is nil while nothing is being saved.
	writer        *replicator.Writer
	cancelFinish  context.CancelFunc
	refreshAt     time.Duration // of the next check of the replica set
	lookupAt      time.Duration // the earliest lookup for a slow or unavailable node
	hasLostPacket bool
	isActive      bool // between StartSaving and StopSaving
	// savedThrough and sentThrough are the arguments of StartSaving.
	savedThrough, sentThrough uint32
}

func (p *encoderPeer) HasLostPacket() bool { return p.hasLostPacket }

func (p *encoderPeer) GetMovePreference(now time.Duration) protocol.MovePreference {
	return p.origin.handover.getPreference(now, p.requestPhase, p.isActive)
}

// detectPacketLoss follows each message. A standby's heartbeats are closer together than TCP's
// retransmission timeout, so the packet after a lost one arrives out of order.
func (p *encoderPeer) detectPacketLoss() {
	p.hasLostPacket = !p.isActive && p.socket.CountOutOfOrderPackets() > 0
}

func (p *encoderPeer) Send(message protocol.Message) {
	switch message := message.(type) {
	case *protocol.KeyframeRequest:
		p.origin.commands.WithLabelValues("keyframe").Inc()
	case *protocol.Bitrate:
		p.origin.commands.WithLabelValues("bitrate").Inc()
		p.origin.Logger.Info("target bitrate changed", "match", p.assignment.Match, "target_kbps", message.TargetKbps)
	}
	p.output.sendMessage(clock.Now(), message)
}

func (p *encoderPeer) reportSaved(saved protocol.Saved) {
	now := clock.Now()
	if p.output.deferSaved(now, saved); !p.origin.mergesSaved.Load() {
		p.output.flushSaved(now, 0)
	}
}

func (p *encoderPeer) LastSendTime() time.Duration { return p.output.getLastSendTime() }

func (p *encoderPeer) Refuse(err error) {
	p.Send(protocol.AsError(err))
	p.socket.Close()
}

func (p *encoderPeer) CheckArchive() error {
	if now := clock.Now(); now >= p.refreshAt {
		p.refreshAt = now + archiveRefreshInterval
		if p.expectsOtherArchives(now) {
			p.lookupAt = now + faultLookupInterval
			go p.refreshArchives()
		}
	}
	if len(p.assignment.Archives) == 0 {
		return errNoArchive
	}
	return p.origin.replicator.CheckQuorum(p.listArchives())
}

func (p *encoderPeer) IsSavingSlow() bool {
	return p.origin.replicator.CountFastNodes(p.listArchives(), !p.isActive) < nodeapi.Quorum
}

func (p *encoderPeer) listArchives() []string {
	return replicator.ListCurrentNodes(p.assignment.ReplicaSet)
}

// expectsOtherArchives reports whether coordinators may have opened a ledger that no node has reported, or
// the match has none although the cluster does.
func (p *encoderPeer) expectsOtherArchives(now time.Duration) bool {
	archives := p.listArchives()
	if p.origin.replicator.CountFastNodes(archives, true) < len(archives) && now >= p.lookupAt {
		return true
	} else if p.isActive && (p.IsSavingSlow() || p.CheckVotes() != nil) && p.origin.replicator.CheckQuorum(archives) == nil {
		return true
	}
	members := p.origin.Membership.View().Nodes
	if len(archives) == 0 {
		for _, member := range members {
			if member.Role == cluster.RoleArchive {
				return true
			}
		}
	}
	return slices.ContainsFunc(archives, func(id string) bool { return members[id].ID == "" })
}

func (p *encoderPeer) CheckVotes() error {
	if p.writer == nil {
		return nil
	}
	return p.writer.CheckQuorum()
}

// refreshArchives adds the archive nodes and ledgers that the match has now to the grant's. It returns
// the coordinators' record of the grant's epoch, or zero if they give none.
func (p *encoderPeer) refreshArchives() cluster.MatchRecord {
	ctx, cancel := context.WithTimeout(context.Background(), archiveRefreshInterval)
	defer cancel()
	current, _, err := p.origin.Membership.LookupMatch(ctx, p.assignment.Match)
	p.match.withState(func(time.Duration, *ingest.Match) {
		if err != nil || current.Key() != p.assignment.Key() || current.Epoch != p.assignment.Epoch || current.Nonce != p.assignment.Nonce {
			current = cluster.MatchRecord{}
		} else {
			p.updateReplicaSet(current.ReplicaSet)
		}
	})
	return current
}

// updateReplicaSet requires the match's mutex.
func (p *encoderPeer) updateReplicaSet(learned cluster.ReplicaSet) {
	set, isChanged := replicator.MergeReplicaSets(p.assignment.ReplicaSet, learned)
	if !isChanged {
		return
	}
	p.assignment.ReplicaSet = set
	p.origin.replicaSets.addAssignment(&p.assignment)
	if p.liveConfig != nil {
		p.match.streams.line.AddReplicaSet(set)
	}
	if p.writer != nil {
		p.writer.MergeReplicaSet(set)
	} else if p.isActive && p.cancelFinish == nil {
		p.openWriter()
	}
}

func (p *encoderPeer) StartSaving(savedThrough, sentThrough uint32) {
	p.origin.capacity.addActiveMatches(1, &p.config)
	p.isActive, p.savedThrough, p.sentThrough = true, savedThrough, sentThrough
	p.openWriter()
}

func (p *encoderPeer) openWriter() {
	if len(p.assignment.Archives) > 0 {
		p.writer = p.origin.replicator.Open(p.assignment, p.config, p.savedThrough, p.sentThrough, replicator.Hooks{
			OnSaved: p.reportSaved,
			OnReplicaSet: func(set cluster.ReplicaSet) {
				p.match.withState(func(time.Duration, *ingest.Match) { p.updateReplicaSet(set) })
			},
			OnRefused: p.Refuse,
			OnFenced:  func() { p.Refuse(errFenced) },
		})
		p.match.writer = p.writer
	}
}

// SaveFrame also feeds the delay line, which shares the payload and so gets backfilled frames too.
func (p *encoderPeer) SaveFrame(frame *protocol.Frame) {
	if p.liveConfig != nil {
		p.match.streams.line.AddFrame(frame, p.liveConfig)
	}
	switch {
	case p.writer == nil:
	case p.usesBackfill:
		p.writer.Insert(frame)
	default:
		p.writer.Append(frame)
	}
}

func (p *encoderPeer) FindMissing() (missing record.Range, hasCapacity bool) {
	if p.writer == nil {
		return record.Range{}, false
	}
	return p.writer.FindMissing()
}

// mayLackFrame reports whether sequence is not below the missing range. It locks the match's mutex.
func (p *encoderPeer) mayLackFrame(sequence uint32) bool {
	var missing record.Range
	p.match.withState(func(time.Duration, *ingest.Match) { missing, _ = p.FindMissing() })
	return sequence >= missing.First
}

func (p *encoderPeer) AbandonFrames(through uint32) {
	if p.writer != nil {
		p.writer.Abandon(through)
	}
}

func (p *encoderPeer) StopSaving() {
	p.origin.capacity.addActiveMatches(-1, &p.config)
	if p.cancelFinish != nil {
		p.cancelFinish()
	}
	if p.writer != nil {
		p.writer.Close()
	}
	p.writer, p.cancelFinish, p.isActive, p.match.writer = nil, nil, false, nil
	p.output.flushSaved(clock.Now(), 0)
}
