package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// plan is what the nodes held of a match when its replay began.
type plan struct {
	service   *Service
	nodes     *nodeapi.Client
	match     *cluster.MatchRecord
	key       cluster.MatchKey
	info      protocol.ReplayInfo
	requested interval
	union     record.Summary
	lastEpoch uint32
	// isInterrupted is true if the match has ended for lack of an encoder, which may return.
	isInterrupted bool
	// isStalled is true if the match is live, but its encoder has stopped sending.
	isStalled bool
	// needsMovieSegments is false until the first request for an MP4 file, because they cost a read of the last frame.
	needsMovieSegments bool
	// finishedAt is zero unless coordinators know that the match has ended for good.
	finishedAt time.Time
	// The first answerCount of sources have answered. The others are assumed to hold union.
	sources     []nodeapi.Replica
	answerCount int
	// quorumError is the error for any frame that is absent from union, or nil if the
	// nodes that answered can prove its absence or know that it is lost.
	quorumError error
	// areAllTrusted is true if a frame that fewer than two of sources hold is not saved.
	areAllTrusted bool
	// checkExistence is set for a stream. It returns an error once the match may have been deleted.
	checkExistence func(context.Context) error
	// backfillFloor is a sequence of the last epoch before which no gap can be filled.
	backfillFloor uint32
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
	ctx context.Context, nodes *nodeapi.Client, match *cluster.MatchRecord, requested interval,
) (*plan, error) {
	answers, union, isFinal := nodes.QueryMatch(ctx, match)
	p := &plan{
		service:       s,
		nodes:         nodes,
		match:         match,
		key:           match.Key(),
		info:          protocol.ReplayInfo{Match: match.Match, State: match.State},
		requested:     requested,
		union:         union,
		sources:       answers.Replicas,
		answerCount:   len(answers.Replicas),
		lastEpoch:     max(match.Epoch, union.GetLastEpoch(), 1), // a URL token may omit the epoch
		firstSequence: 1,
		areAllTrusted: answers.AreAllTrusted(),
	}
	p.isInterrupted, p.isStalled = match.Abandoned, match.Stalled
	if match.IsFinished() {
		p.finishedAt = match.EndedAt
	}
	if !isFinal {
		const format = "too few archive nodes answered to be sure that the replay of match %s is complete"
		p.quorumError = fmt.Errorf("%w (%s)", newPublicError(format, match.Match), answers.FormatReasons())
	}
	if p.union.Deleted {
		return nil, protocol.Errorf(protocol.CodeUnknownMatch, "match %q was deleted", match.Match)
	} else if p.union.GetEpoch(p.lastEpoch).Ended {
		p.info.State = protocol.MatchEnded
	}
	if err := p.planEpochs(); err != nil {
		return nil, err
	}
	if len(p.epochs) == 0 && p.quorumError != nil {
		return nil, p.quorumError
	}
	if err := p.findStart(ctx); err != nil {
		return nil, err
	}
	for _, node := range match.ListHolders() { // a node that was slower to answer is still a fallback
		if !slices.ContainsFunc(p.sources, func(source nodeapi.Replica) bool { return source.Node == node }) {
			p.sources = append(p.sources, nodeapi.Replica{Node: node, Summary: p.union})
		}
	}
	return p, nil
}

func (p *plan) planEpochs() error {
	epochs, err := p.union.ListReplayedEpochs()
	for _, epoch := range epochs {
		p.epochs = append(p.epochs, plannedEpoch{epoch.EpochSummary, epoch.Limit, epoch.Shift, epoch.Start})
		p.info.Start, p.info.End = protocol.ToMicroseconds(epochs[0].Start), protocol.ToMicroseconds(epoch.End)
	}
	return err
}

// checkLoss returns an error if a frame after the given one is lost.
func (p *plan) checkLoss(after protocol.FrameID) error {
	for _, epoch := range p.union.Epochs {
		for _, lost := range epoch.ListLost() {
			if first := (protocol.FrameID{Epoch: epoch.Epoch, Sequence: lost.First}); first.Compare(after) > 0 {
				return protocol.NewLossError(p.info.Match, first)
			}
		}
	}
	return nil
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
