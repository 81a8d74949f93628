package replay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

var errUnknownNodes = newPublicError("this relay knows no running archive node of the match")

// plan is what a match contained when its replay began.
type plan struct {
	service   *Service
	nodes     *nodeapi.Client
	match     *cluster.MatchRecord
	key       cluster.MatchKey
	info      protocol.ReplayInfo
	requested interval
	// isUndelayed is that of auth.URLToken.
	isUndelayed bool
	contents
	lastEpoch uint32
	// isInterrupted is true if the match has ended for lack of an encoder, which may return.
	isInterrupted bool
	// isStalled is true if the match is live, but its encoder has stopped sending.
	isStalled bool
	// needsMovieSegments is false until the first request for an MP4 file, because they cost a read of the last frame.
	needsMovieSegments bool
	// finishedAt is zero unless coordinators know that the match has ended for good.
	finishedAt time.Time
	// The first answerCount of sources have answered. The others are fallbacks.
	sources     []nodeapi.Replica
	answerCount int
	// needsCurrentRecord is nodeapi.Recording.NeedsCurrentRecord.
	needsCurrentRecord bool
	// checkExistence is set for a stream. It returns an error once the match may have been deleted.
	checkExistence func(context.Context) error
	// lossError describes the first lost frames that the replay has passed.
	lossError error
	// epochs holds the epochs that have frames. The replay starts at firstSequence
	// of the one at firstIndex.
	epochs        []plannedEpoch
	firstIndex    int
	firstSequence uint32
}

// plannedEpoch has the fields of a record.ReplayedEpoch.
type plannedEpoch struct {
	record.EpochSummary
	limit, shift, start time.Duration
}

func (s *Service) createPlan(
	ctx context.Context, nodes *nodeapi.Client, match *cluster.MatchRecord, requested interval, isUndelayed bool,
) (*plan, error) {
	isStalled, members := match.Stalled, s.View().Nodes
	isMember := func(node string) bool { return members[node].ID != "" }
	found, nodes, err := nodes.OpenRecording(ctx, match)
	if err != nil {
		return nil, err
	} else if holders := match.ListHolders(); len(holders) > 0 && !slices.ContainsFunc(holders, isMember) &&
		!found.IsDeleted && !found.Match.IsStored() {
		return nil, errUnknownNodes
	}
	match = &found.Match
	p := &plan{
		service:       s,
		nodes:         nodes,
		match:         match,
		key:           match.Key(),
		info:          protocol.ReplayInfo{Match: match.Match, State: match.State, Recovered: found.Decision.IsRecovered},
		requested:     requested,
		isUndelayed:   isUndelayed,
		contents:      newContents(&found),
		sources:       found.Replicas,
		answerCount:   len(found.Replicas),
		firstSequence: 1,
		isInterrupted: match.Abandoned,
		isStalled:     isStalled,
	}
	p.needsCurrentRecord = found.NeedsCurrentRecord()
	p.lastEpoch = max(match.Epoch, match.Ledgers.GetLast().Epoch, p.union.GetLastEpoch(), 1) // a URL token may omit the epoch
	p.lastEpoch = max(p.lastEpoch, match.Decision.EpochAfterEnd)
	if match.IsFinished() {
		p.finishedAt = match.EndedAt
	}
	if found.IsDeleted || match.State == protocol.MatchDeleted {
		return nil, protocol.Errorf(protocol.CodeUnknownMatch, "match %q was deleted", match.Match)
	} else if p.union.HasEnd() {
		p.info.State = protocol.MatchEnded
	}
	if !isUndelayed {
		if err := p.hideUnreleased(); err != nil {
			return nil, err
		}
	}
	if err := p.planEpochs(); err != nil {
		return nil, cmp.Or(p.quorumError, err) // the former says why nodes did not answer
	}
	if len(p.epochs) == 0 && p.quorumError != nil {
		return nil, p.quorumError
	}
	if err := p.findStart(ctx); err != nil {
		return nil, err
	}
	p.sources = append(p.sources, found.ListFallbacks()...) // a node that was slower to answer can still be read
	return p, nil
}

// confirmLoss asks the nodes again, because a read can reveal damage. If they have lost the
// frame of epoch with sequence, it removes their lost frames from epoch and p.union, and returns true.
func (p *plan) confirmLoss(ctx context.Context, epoch *plannedEpoch, sequence uint32) bool {
	current, err := p.service.createPlan(ctx, p.nodes, p.match, interval{to: unbounded}, p.isUndelayed)
	if err != nil {
		return false
	}
	lost := current.union.GetEpoch(epoch.Epoch).ListLost()
	if !lost.Contains(sequence) {
		return false
	}
	epoch.Frames, epoch.Undeniable = epoch.Frames.Subtract(lost), epoch.Undeniable.Union(lost)
	index := slices.IndexFunc(p.union.Epochs, func(other record.EpochSummary) bool { return other.Epoch == epoch.Epoch })
	p.union.Epochs[index] = epoch.EpochSummary
	return true
}

func (p *plan) planEpochs() error {
	epochs, err := p.union.ListReplayedEpochs()
	for _, epoch := range epochs {
		p.epochs = append(p.epochs, plannedEpoch{epoch.EpochSummary, epoch.Limit, epoch.Shift, epoch.Start})
		p.info.Start, p.info.End = protocol.ToMicroseconds(epochs[0].Start), protocol.ToMicroseconds(epoch.End)
	}
	return err
}

// getEpoch requires that the epoch has frames.
func (p *plan) getEpoch(number uint32) *plannedEpoch {
	index, _ := slices.BinarySearchFunc(p.epochs, number, func(epoch plannedEpoch, number uint32) int {
		return cmp.Compare(epoch.Epoch, number)
	})
	return &p.epochs[index]
}

// getConfig requires that the epoch has frames.
func (p *plan) getConfig(epoch uint32) protocol.StreamConfig {
	return p.getEpoch(epoch).Descriptor.Config
}
